---
state: fixed
---
# With unlocked reads, parallel calls of one transaction lose an update in PostgreSQL if a function makes the write.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that another call of its transaction has written since it read that.

**Steps:** Two parallel calls with `amalgam.reads = unlocked` each read `n` with `FOR UPDATE`, and then say `SELECT put(n + 1)`, whose function updates the row. Both succeed, the owner commits, and `n` is 1. Seen once each: no veto for an unlocked write by `CALL`, `DO` or `EXPLAIN ANALYZE`. With locked reads there was none for `lo_get` and `lo_put`, for `TRUNCATE` and `INSERT`, or if a call reads only another column of the row again before its write.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 833244e9. It also shows at f5844a5e.

**Control:** it writes with a plain `UPDATE`, also unlocked, and the transaction is vetoed. That passes.

**Cause:** An unlocked statement counts as a change only if its own text shows one, so `Calls::note` in `calls.rs` is told of no write. While calls overlap, one that may run stored code could count as a change, or be judged by the transaction's counts of written rows.

**Fix:** While calls overlap, an unlocked statement whose text shows no write is judged by PostgreSQL's counts of written rows, table by table, as a locked one is. What was seen with locked reads is [still open](parallel-calls-lose-an-unnoticed-update.md).

**Cost:** Two more queries for such a statement, only while calls overlap. Not measured. As with locked reads, code that writes different rows of one table can be vetoed.

**Test:** `calls_that_overlap_lose_no_update_that_unlocked_code_makes`.
