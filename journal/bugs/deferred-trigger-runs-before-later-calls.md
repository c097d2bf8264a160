---
state: fixed
---
# A deferred trigger now runs before a transaction's later calls if they have any other setting, so a broken rule commits.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Deferred constraints and triggers run when the owner asks to commit. The release before the fixes kept this; the manual now says "or earlier".

**Steps:** A deferred trigger on `entries` checks that a new entry's lines sum to 0. Each call says `SET LOCAL app.request_id` with its own id. Call 1 inserts the entry, and call 2 a line of 5. The unbalanced entry commits. Conversely, if call 1 also inserts +5 and call 2 inserts -5, the sound entry is vetoed.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It does not show at f5844a5e, so a fix caused it.

**Control:** it gives both calls the same id. That passes.

**Cause:** `Locking::apply` in `settings.rs` calls `run_triggers_now` when the next call's settings differ in any way. By the code, it also does so with equal settings if any function in the database has `SET` or `set_config` in its body.

**Fix:** Triggers never run early. The settings of the calls that left them are put back at the end, and those calls are vetoed if they differ in one that stored code may depend on. It costs two queries when such a call is followed by another.

**Test:** `a_deferred_trigger_runs_under_the_settings_of_its_own_commit`.
