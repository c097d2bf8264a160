---
state: open
kind: wrong answer
---
# Through the PostgreSQL proxy, a session setting that dynamic SQL makes ends with its transaction if no statement, code or small table spells its name

Found while settings of unknown scope were being fixed.

## The cause
PostgreSQL lists its own settings, but none of the user's, such as `app.tenant`. The proxy can only ask for one by its name. It tries those that the statement, its parameters, the client's earlier settings or any stored code spell.

## What is fixed
Take `EXECUTE (TABLE scripts)`, where the script is `SET app.a = 1`. If code runs a statement whose start it does not spell, the proxy now searches the columns of text in the tables that it has read. That costs such a statement two more queries, which were not timed. Tables of over 1 MiB are left out, since a trigger may read one row of a huge one. So are those with row security, those that the client may not read, and rows that the statement has deleted.

An independent check found that a row of mere text could then refuse joined commits. So such a text now counts only if the setting has changed, and no code in reach makes it. The test is `a_row_of_text_that_spells_a_clients_setting_refuses_no_commit`.

## Why the rest is open
The script may be `SET app.a = 1` in one history and `SELECT 1` in the other, and be decoded as it runs. No question that lacks the name tells the sessions apart. These were tried on PostgreSQL 15 and 18, as a plain user:

| way | result |
| --- | --- |
| `pg_settings`, `EXPLAIN (SETTINGS)` | Neither shows it |
| The size of the settings' memory, in `pg_backend_memory_contexts` | Permission denied |
| `debug_print_parse`, sent to the client | 18 shows the name, and 15 does not. Both copy every parsed statement to the server's log, 8 to 9 kB for this one, and only a superuser can stop that |

To keep that session for the client [cannot work](../postgres-session-state.md). To refuse both would refuse all dynamic SQL, and all volatile functions in C or Python.

## Tests
`a_setting_lasts_although_only_a_table_spells_its_name` was the expected failure, and has more cases. `a_script_that_does_not_run_or_is_local_keeps_no_joined_client_from_committing` guards against needless refusals.
`a_setting_lasts_although_nothing_spells_its_name` is expected to fail.
