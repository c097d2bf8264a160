---
state: fixed
---
# Parallel calls of one transaction lose an update in PostgreSQL if one upserts the row by a unique date.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that a parallel call of its transaction has written since it read that row, so that no update is lost.

**Steps:** A table has `id int PRIMARY KEY` and `day date UNIQUE`. One call reads row 1 `FOR UPDATE`. Another runs `INSERT .. VALUES (9, that day, 10) ON CONFLICT (day) DO UPDATE SET n = totals.n + 10`. The first writes its value plus 1. Both commit, and the row has 1, not 11. All reads are locked.

**Repeats:** 4 of 4.

**Control:** With `day text` it is vetoed.

**Cause:** `Naming::named` in `crates/postgres/src/keys.rs` falls back from an arbiter that is not exact to any other exact key of the row that would be inserted. So the upsert counts as a change of row 9, although it has changed row 1.

**Fix:** An upsert names its row only by the key at which it conflicts. Otherwise it counts for its whole table.

**Test:** `calls_that_overlap_lose_no_update_that_is_made_in_another_way`.
