---
state: fixed
---
# A Java transaction's write to PostgreSQL outlives its abort if the pool misreads the script that commits it

Found by an independent check, with a comment that ends in a carriage return. The other spellings were found while fixing that.

**How it showed.** A script with `ROLLBACK`, `BEGIN READ WRITE`, a write and `COMMIT` was not vetoed, and its row stayed after the abort.

**Cause.** The pool read SQL with patterns of its own. They also missed comments that nest deeply, dollar quotes with tags outside ASCII, and backslashes under `standard_conforming_strings = off`. An open quote in one statement of a batch hid the next, and the driver turns `{oj ROLLBACK}` into a command.

Two more readers had patterns of their own. A comment could hide a migration from the pool, or pass for one. And the check for tables that a proxy may write knew only `EXECUTE` as dynamic SQL, and no name with escapes.

**Fix.** All three use [the one lexer](../one-reader-of-sql.md) and its list of dynamic SQL, through the native library. The driver says how the session reads backslashes. Once that may have changed, both readings must pass, since the driver keeps statements as it first cut them. A statement that begins with an escape of JDBC, other than a call, is vetoed.

**Cost.** Two calls into the native library for each statement, in place of the patterns. Beside a proxy, one more query for each statement at the default level.

**Tests.** In `TextTest`: `noSpellingHidesTheEndOfTheTransaction`, `backslashIsReadAsTheSessionReadsIt`, `openQuoteHidesNoStatementOfBatch` and `tableThatThePoolReplacesIsToldFromOneThatAnotherSessionReplaces`. Also `tableThatTheProxyMayWriteIndirectlyIsVetoed`.
