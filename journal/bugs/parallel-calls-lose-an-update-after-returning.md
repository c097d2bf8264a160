---
state: fixed
---
# Parallel calls of one transaction still lose an update in PostgreSQL if they read the row with `RETURNING`.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that another call of its transaction has written since it read that.

**Steps:** Two parallel calls each get or create an account with `INSERT .. ON CONFLICT DO UPDATE .. RETURNING n`, and then write `n + 1`. Both succeed, the owner commits, and `n` is 1. It also passed, once each, with a read by `UPDATE .. RETURNING`, by a `SELECT` whose `WITH` inserts into another table, and with an unlocked write inside `WITH`.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it reads with a plain SELECT, and the transaction is vetoed. That passes.

**Cause:** `Calls::note` in `calls.rs` records a read only if the statement is a query that changed and inserted nothing. `run_keyed` leaves `touched.read` empty for a write. An unlocked statement counts as a write only by its first word.

**Fix:** Any statement that returns rows counts as a read of all that it touched, and a write within `WITH` counts as one. So two overlapping calls that each change one row twice, with `RETURNING`, are vetoed. Keys now tell rows apart in partitioned tables and under row security too.

**Test:** `calls_that_overlap_lose_no_update`.
