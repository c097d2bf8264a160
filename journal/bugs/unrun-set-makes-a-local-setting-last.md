---
state: fixed
---
# A function's local setting lasts for the proxy's session if a later statement calls another function with a SET of it that never runs, so the next transaction sees another tenant's rows.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** A local setting ends with its transaction, as in PostgreSQL.

**Steps:** `act_for('acme')` says `set_config('app.tenant', tenant, true)`. The next statement calls `ensure_tenant()`, which would say `SET app.tenant = guest` if there were none. After the commit, the next transaction reads acme's row under row security. PostgreSQL itself gives none.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 833244e9. It passes at f5844a5e, so a fix caused it.

**Control:** the second function is not called. That passes.

**Cause:** `run_code` in `proxy/read_back.rs` compares the value after the statement with the session's own, and not with the value before the statement. So it takes an earlier statement's local value for this one's lasting value. A fix could read the names before too, and keep only those that this statement has changed, as `configure` does.

**Fix:** Once a transaction has run code, the proxy reads the settings before each statement too, and keeps only those that the statement has changed. So a lasting setting that repeats the local value [is dropped](setting-of-unknown-scope-is-dropped.md).

**Cost:** After a statement that names no key, each later one of that transaction with a name before a bracket takes one more round trip if it names a key, and one more if its function has a setting. Not measured.

**Test:** `a_set_that_never_runs_makes_no_local_setting_last`.
