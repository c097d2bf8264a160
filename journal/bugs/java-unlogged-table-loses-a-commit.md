# A Java transaction commits a write to an unlogged PostgreSQL table, and a crash then erases that half unnoticed.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** All or nothing, through any crash, in a pool for PostgreSQL at the default level. The manual excepts only MariaDB's tables outside InnoDB.

**Steps:** A transaction inserts a bill into an unlogged table, adds tea in a store, and commits. PostgreSQL crashes and restarts. The next transaction sees no bill and the tea, and commits. The pool reports nothing.

**Repeats:** 3 of 3.

**Control:** With a logged table both halves are there.

**Cause:** `PostgresSession.seal` does not look at the persistence of the tables and sequences that were written, and the receipt is in a logged table. The adapter vetoes such a write, in `crates/postgres/src/effects.rs`.
