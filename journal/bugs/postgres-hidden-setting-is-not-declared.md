---
state: bound
---
# Through the PostgreSQL proxy, an undeclared setting that only hidden SQL sets and reads ends with its transaction

Left by [declared settings](../postgres-declared-settings.md). The rule: a setting of your own outlasts its transaction only if it is declared.

## Why it is a bound
SQL is *hidden* if a function takes it from a table, or puts it together as it runs. The script may be `SET app.a = 1` in one history and `SELECT 1` in the other. No question that lacks the name tells the sessions apart. These were tried on PostgreSQL 15 and 18, as a plain user:

| way | result |
| --- | --- |
| `pg_settings`, `EXPLAIN (SETTINGS)` | Neither shows it |
| The size of the settings' memory, in `pg_backend_memory_contexts` | Permission denied |
| `debug_print_parse`, sent to the client | 18 shows the name, and 15 does not. Both copy every parsed statement to the server's log, 8 to 9 kB for this one, and only a superuser can stop that |

To keep that session for the client [cannot work](../postgres-session-state.md). To refuse both would refuse all dynamic SQL, and all volatile functions in C or Python. Any statement or code that spells the name is refused, so only hidden SQL can miss the value. It may also read `''` in place of null, once any client has set it.

A joined call has one more case. If hidden SQL gives a declared setting, for the session, the very value that it has by `SET LOCAL`, nothing changes until the transaction ends. The call ends before that, so the value stays local.

## Tests
`an_undeclared_setting_that_only_hidden_sql_uses_ends_with_its_transaction`.
