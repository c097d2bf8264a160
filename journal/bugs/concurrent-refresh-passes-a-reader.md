---
state: fixed
---
# `REFRESH MATERIALIZED VIEW CONCURRENTLY` passes a reader's lock, so one transaction reads two values of a row and commits.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Even a plain `SELECT` locks what it reads until its transaction votes, also through views.

**Steps:** A joined call reads 0 from a materialized view. A session that bypasses the adapter, as this statement must, refreshes it concurrently. A second call reads 77, and the transaction commits.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it refreshes without CONCURRENTLY, which waits. That passes.

**Cause:** `Need::View` in `tables.rs` relies on a query's own `ACCESS SHARE` lock, but a concurrent refresh takes only `EXCLUSIVE`. Nothing checks the view again at the vote.

**Fix:** No lock that a reader can take stops it. So the adapter compares the version of the view's row in `pg_class` after each statement that names no key, and at the vote, and aborts as `conflict`.

**Test:** `the_reader_of_a_view_that_is_refreshed_concurrently_does_not_commit`.
