# A Java transaction that turns `synchronous_commit` off votes before its standby has the branch, so a failover leaves half of it.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** All or nothing, through any crash, if the database fails over only to a synchronous standby. The manual does not forbid that setting, and the adapter undoes it.

**Steps:** The synchronous standby is down for a moment. A transaction says `SET LOCAL synchronous_commit = off`, inserts a bill, adds tea in a store, and commits. The primary fails, and the standby starts and is promoted. It has no bill, the store has its tea, and the pool refuses the database.

**Repeats:** 3 of 3.

**Control:** Without the setting the transaction aborts as `timeout`, and neither side has it.

**Cause:** `PostgresSession.seal` resets the role before the PREPARE, but not `synchronous_commit`, as `BEFORE_PREPARE` does in `crates/postgres/src/connection.rs`.
