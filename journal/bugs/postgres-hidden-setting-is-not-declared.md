---
state: bound
---
# Through the PostgreSQL proxy, an undeclared setting of hidden SQL ends with its transaction if you have said that all are declared

Left by [declared settings](../postgres-declared-settings.md). The rule: code that the proxy cannot read is refused, until `--all-settings-declared` says that it uses only declared settings. If that is false, or a function in C makes such a setting, the value ends with its transaction.

## What is fixed
By default the value used to be dropped without a word. An independent review pointed out that two cases which cannot be told apart can both be refused. Now they are. Dynamic SQL passes if it is a constant, or if `format` and the quoting functions fill in only values and names that are not called. The cost is an upgrade step for databases with other dynamic SQL. Functions in C are not refused, since that would stop every default such as `uuid_generate_v4()`.

## Why it is a bound
SQL is *hidden* if a function takes it from a table, or puts it together as it runs. The script may be `SET app.a = 1` in one history and `SELECT 1` in the other. No question that lacks the name tells the sessions apart. These were tried on PostgreSQL 15 and 18, as a plain user:

| way | result |
| --- | --- |
| `pg_settings`, `EXPLAIN (SETTINGS)` | Neither shows it |
| The size of the settings' memory, in `pg_backend_memory_contexts` | Permission denied |
| `debug_print_parse`, sent to the client | 18 shows the name, and 15 does not. Both copy every parsed statement to the server's log, 8 to 9 kB for this one, and only a superuser can stop that |

To keep that session for the client [cannot work](../postgres-session-state.md). Any statement or code that spells the name is refused, so only hidden SQL can miss the value. It may also read `''` in place of null, once any client has set it.

A joined call has one more case. If hidden SQL gives a declared setting, for the session, the very value that it has by `SET LOCAL`, nothing changes until the transaction ends. The call ends before that, so the value stays local.

## Tests
`hidden_sql_is_refused_until_all_settings_are_said_to_be_declared`, and with the word, `an_undeclared_setting_that_only_hidden_sql_uses_ends_with_its_transaction`.
