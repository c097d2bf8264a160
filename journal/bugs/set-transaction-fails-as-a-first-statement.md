# SET TRANSACTION as a Java transaction's first statement fails on PostgreSQL if it has a query timeout, or says DEFERRABLE.

Found by an independent check. Open.

**Kind:** other.

**Promise:** A transaction may choose its level until its first statement, and programs that worked go on working.

**Steps:** (a) A `JdbcTemplate` with `setQueryTimeout(5)` runs `SET TRANSACTION ISOLATION LEVEL READ COMMITTED` first. (b) A plain statement runs `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE` first. Both get "must be called before any query". The manual warns of earlier setters only for `setTransactionIsolation`. Conversely, in one run `SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED` lowered the running transaction's level, which it did not at f5844a5e.

**Repeats:** 2 of 2 runs at e50dfd9a, on PostgreSQL 15. It passes at f5844a5e.

**Control:** no timeout and no DEFERRABLE. That passes.

**Cause:** any setter starts the branch, and so runs the pool's own queries. `PostgresSession.levelAskedBy` carries over only the level, and its pattern also matches SET SESSION CHARACTERISTICS.
