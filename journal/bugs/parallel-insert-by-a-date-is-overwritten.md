---
state: fixed
---
# A call overwrites a parallel call's insert in PostgreSQL if the row's key is a date.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that a parallel call of its transaction has written since it read that row, so that no update is lost.

**Steps:** A table has `day date PRIMARY KEY`. One call finds no row for a day. Another inserts it with 10. The first upserts it with what it has read plus 1. Both commit, and the row has 1, not 11.

**Repeats:** 3 of 3.

**Control:** With `day text` it is vetoed.

**Cause:** `Naming::narrow` in `crates/postgres/src/keys.rs` forgets all of a statement's inserts if it names no exact key, on the ground that PostgreSQL has made the key up. That is not so for a date, or any other type without a `Class`, nor for what its triggers insert elsewhere.

**Fix:** An insert whose key the adapter cannot name now counts for its whole table, against upserts and against writes that name no key.

**Test:** `calls_that_overlap_lose_no_update_that_is_made_in_another_way`.
