# A Java pool votes although its PREPARE has reached no synchronous standby, so a failover loses the confirmed commit.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** All or nothing, through any crash, if the database fails over only to a synchronous standby.

**Steps:** The synchronous standby is down for a moment, so the PREPARE waits. An operator or a watchdog cancels the stuck statements with `pg_cancel_backend`. The owner hears that it has committed. The primary fails, and the standby starts and is promoted. It has no bill, the store has its tea, and the pool refuses the database.

**Repeats:** 3 of 3.

**Control:** Without the cancel the transaction aborts as `timeout`, and neither side has it.

**Cause:** PostgreSQL ends a cancelled wait for its standby with success and only a warning. `PooledBranch.prepare` does not look for that. The adapter does, by `STANDBY_WAIT` in `crates/postgres/src/connection.rs`. By reading, the pool also does not undo a branch's `SET LOCAL synchronous_commit = off` before its PREPARE, as the adapter does.
