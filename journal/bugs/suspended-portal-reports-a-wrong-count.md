---
state: fixed
---
# The PostgreSQL proxy ends a driver's cursor with the count of all its rows, so postgres.js yields an extra, empty batch.

Found by an independent check.

**Kind:** other.

**Promise:** A service keeps its driver, and gets PostgreSQL's answers apart from the listed differences.

**Steps:** A client fetches two rows from a portal, one at a time. The third fetch brings no row, and ends with `SELECT 2`. With postgres.js, `.cursor(2)` over four rows gave three batches, of which the last was empty. So a loop that takes each batch's first row would get `undefined`.

**Repeats:** 3 of 3 by the protocol, and once with postgres.js.

**Control:** PostgreSQL itself says `SELECT 0`, and postgres.js gives two batches.

**Cause:** `send_rows` in `crates/postgres/src/proxy/protocol.rs` sends the whole result's tag. PostgreSQL counts only the rows of the last `Execute`.

**Fix:** A query's tag counts only the rows of its last part.

**Test:** `the_last_part_of_a_portal_counts_only_its_own_rows`.
