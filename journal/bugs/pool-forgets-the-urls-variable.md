---
state: fixed
---
# The Java pool drops the user variables that a MariaDB URL sets, so later transactions commit wrong values

Found by an independent check.

**Kind** wrong answer.

**Promise** A session is reset to what it was when new, and a program that worked with the earlier release goes on working.

**Steps** The URL has `sessionVariables=@tenant=7`, and a trigger copies `@tenant` into each row. Five transactions commit, with no error, and write 7, NULL, NULL, NULL, NULL.

**Repeated** 3 of 3 runs.

**Control** With `SET @tenant = 7` in each transaction, all five are 7. So they are with the earlier jar: the fix for variables that reach the next transaction caused this.

**Cause** `MariaDbSession.reset` clears user variables, and `remember` notes only system variables. Those that `init_connect` sets probably go the same way. `information_schema.USER_VARIABLES` lists them; a session that is born with any could also be closed instead of reused.

**Fix** A session that has user variables when it is new is closed after each use. MariaDB lists their values only as text, so they could not be given back exactly.

**Cost** A new connection for each transaction of such a pool.

**Test** `userVariableOfTheUrlIsThereInEachTransaction`.
