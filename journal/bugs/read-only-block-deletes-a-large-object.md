---
state: fixed
---
# On PostgreSQL 15, a `READ ONLY` block through the proxy now deletes a large object and commits.

Found by an independent check.

**Kind:** other.

**Promise:** `READ ONLY` is enforced, except for sequences and for functions in an unlocked `SELECT`. The release before the fixes refused this with 25006.

**Steps:** `BEGIN READ ONLY; SELECT lo_unlink(5000); COMMIT`. The object is gone. `lo_put`, `EXPLAIN ANALYZE CREATE TABLE AS`, and a `DO` that resets `transaction_read_only` and then updates are accepted too; all were refused before. The `EXPLAIN` is accepted on 18 as well.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and not on 18, at 388816f0. It does not show at f5844a5e, so a fix caused it.

**Control:** it deletes a row instead, which is refused. That passes.

**Cause:** `Session::run` no longer checks `may_have_written` after a statement, and relies on PostgreSQL's own read-only mode, which has these gaps. Keeping both checks would close them.

**Fix:** The check after each statement is back, beside PostgreSQL's own, and covers unlocked statements too.

**Test:** `a_read_only_transaction_makes_no_write_that_postgres_overlooks`.
