---
state: fixed
---
# Through a Java pool, a row in a MariaDB table that is not InnoDB's outlives its abort

Found by an independent check.

**How it showed.** A transaction inserted a row into such a table, and aborted. The row stayed, and each retry added another.

**Cause.** MyISAM, Aria and MEMORY ignore XA, and MariaDB only warns of that at the rollback.

**Fix.** [A pool refuses a database](../java-databases.md#engines) in which its user may write such a table, unless the program names it. It checks at its start, and at a branch's start after any DDL or grant.

**Tests.** `EngineTest`.
