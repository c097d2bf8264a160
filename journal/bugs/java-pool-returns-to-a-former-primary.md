# After a promotion, a Java pool goes back to the former PostgreSQL primary when that restarts, and confirms a commit there.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** All or nothing, through any crash, if the database fails over only to a synchronous standby. A node that comes back with an old disk does not vote or answer.

**Steps:** The URL names the primary and its synchronous standby, with `targetServerType=primary`. The primary has a second standby too. It crashes, the first standby is promoted, and the pool moves there and commits a statement outside any transaction. The former primary then restarts. Once the driver tries it again, after 10 s, an order gets a new session there, and is told that it has committed. The store has 2 tea, and the new primary 1 bill.

**Repeats:** 3 of 3. Without a second standby, the former primary's PREPARE waits, and the order times out.

**Control:** If the former primary stays off, the new one has both bills.

**Cause:** `Receipts.check` knows a database only by its counter and receipts, and the former primary has all of those until a branch has committed at its successor. The pool does not note PostgreSQL's timeline, as the adapter does in `crates/postgres/src/timelines.rs`, nor that its sessions lead to different servers.
