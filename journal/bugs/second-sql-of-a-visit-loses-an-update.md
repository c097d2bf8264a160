---
state: fixed
---
# Parallel requests to a Rust PostgreSQL service lose an update if a handler calls `Sql::from` on its visit twice.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that a parallel call of its transaction has written since it read that row.

**Steps:** Two parallel visits of one transaction each read a row `FOR UPDATE` by one `Sql::from(visit.clone())`, and write its value plus 1 by another, as an extractor and a handler would. Both commit, and the row has grown by 1.

**Repeats:** 2 of 2: once over HTTP behind `JoinLayer`, and once with `door.join`.

**Control:** With one `Sql` for each visit it is vetoed, in both forms.

**Cause:** `Sql::new` in `crates/postgres/src/sql.rs` draws a new number with `next_call`, so `Calls` takes two `Sql` of one visit for two calls, of which the second has read nothing. The number should come from the visit's call.

**Fix:** A call now goes by the daemon's number for it.

**Test:** `a_visit_is_one_call_however_often_it_is_turned_into_sql`.
