---
state: fixed
---
# One unused function that calls `set_config` makes the proxy veto parallel calls that only read.

Found by an independent check.

**Kind:** other.

**Promise:** Calls of one transaction may run in parallel. They are vetoed only if they need different settings. The release before the fixes committed these.

**Steps:** The database has a function `set_tenant`, which nobody calls. Two parallel calls each run `SELECT count(*) FROM t` twice, with no settings. The transaction is vetoed, so it is not tried again.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It does not show at f5844a5e, so a fix caused it.

**Control:** it has no such function. That passes.

**Cause:** `CODE_MAY_SET` in `settings.rs` looks at all functions, and `has_run_code` is true after any statement that names no key. So the call is marked `displaced`. Likewise, one unused function with `EXECUTE` now makes `let_go` prepare each such reader, and then an open cursor `WITH HOLD` fails the commit (seen on 15 and 18; it passed before).

**Fix:** When another call comes between, the adapter reads the settings that stored code names, and puts them back afterwards. That costs one query. A reader's cursors are closed before it is prepared, which has no test.

**Test:** `a_call_keeps_what_its_function_has_set_although_another_comes_between`.
