---
state: fixed
---
# A call that reads by a cursor in PostgreSQL overwrites a parallel call's update from before its first fetch.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that a parallel call of its transaction has written since it read that row, so that no update is lost.

**Steps:** One call declares a cursor over a table. Another adds 10 to a row. The first fetches the row's old value, and writes that plus 1. Both commit, and the row has 1, not 11.

**Repeats:** 3 of 3.

**Control:** If the other call writes after the fetch, it is vetoed.

**Cause:** `Scans::touched_since` in `crates/postgres/src/scans.rs` dates a read by its scan, which starts at `FETCH`. The cursor's rows are as of `DECLARE`.

**Fix:** A cursor counts as a read of its tables from when it is opened.

**Test:** `calls_that_overlap_lose_no_update_that_is_made_in_another_way`.
