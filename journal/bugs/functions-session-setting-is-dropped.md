---
state: fixed
---
# The proxy silently drops a function's setting for the session if that function also has a RESET of it, so the next transaction sees the former tenant's rows.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Settings that a `DO` block, or a function that the statement names, makes by a constant name last for the client's session.

**Steps:** A client says `SET app.tenant = acme`. It then calls `act_for('bolt')`, which says `RESET app.tenant` for null, and otherwise `set_config('app.tenant', tenant, false)`. After the commit it reads acme's row under row security. PostgreSQL itself gives bolt's. Seen once each: a function or block that only resets the setting leaves it at acme, and a local `set_config` with a computed name drops the function's other, lasting setting.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 833244e9. It also shows at f5844a5e. By reading, it had been fixed, and 16232d43 brought it back.

**Control:** the function has no RESET. That passes.

**Cause:** `lasting_in` in `proxy/set_config.rs` leaves out each name that the code may also reset or set locally, and all names if one is computed. Nothing is refused, and the manual does not name these exceptions. A fix could treat a value that is back at its default as the client's RESET, and refuse a statement that has changed a setting whose scope is not known.

**Fix:** Names that code may reset are read back too. A value that has changed to its default counts as the client's `RESET`, and so goes back to its value at login. Code that may also make the setting locally is [still open](setting-of-unknown-scope-is-dropped.md).

**Cost:** Up to four more round trips for code that has a `RESET`. Not measured.

**Test:** `a_function_may_set_or_reset_a_setting_of_the_session`.
