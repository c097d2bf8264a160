# Through the PostgreSQL proxy, a session setting that dynamic SQL makes ends with its transaction if no statement or code spells its name

Found while settings of unknown scope were being fixed. Open.

## The cause
PostgreSQL lists its own settings, but none of the user's, such as `app.tenant`. The proxy can only ask for one by its name. It tries those that the statement, its parameters, the client's earlier settings or any stored code spell.

## Why it is open
Take `EXECUTE (TABLE scripts)`, where the script is `SET app.a = 1` in one history and `SELECT 1` in the other. No question that lacks the name tells the sessions apart. To keep that session for the client [cannot work](../postgres-session-state.md). To refuse both would refuse all dynamic SQL, and all volatile functions in C or Python.

## Tests
`a_setting_lasts_although_only_a_table_spells_its_name` is expected to fail.
