---
state: fixed
---
# Parallel calls of one transaction lose an update in PostgreSQL if a trigger makes it in another row of its own table.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that a parallel call of its transaction has written since it read that row, so that no update is lost.

**Steps:** A trigger adds a child's change to its parent in the same table. One call reads the parent `FOR UPDATE`. Another adds 10 to the child by its key. The first writes its value plus 1. Both commit, and the parent has 1, not 11. All reads are locked.

**Repeats:** 4 of 4.

**Control:** If the second call updates the parent itself, it is vetoed.

**Cause:** `naming_row` in `crates/postgres/src/locking.rs` narrows what a statement has touched in its table to the key that it names, although that way is taken just when triggers or cascades may have touched other rows.

**Fix:** A statement counts for its whole table if it has changed more rows there than it names.

**Test:** `calls_that_overlap_lose_no_update_that_is_made_in_another_way`.
