---
state: fixed
---
# In a transaction of two calls, a deferred trigger sees an empty string for a setting that nobody has ever set, and stores a wrong value.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Deferred triggers run under the settings of the calls that left them. The manual says that a setting is empty rather than null only after somebody has set it.

**Steps:** A deferred audit trigger stores `coalesce(current_setting('app.actor', true), 'system')`. No client ever sets `app.actor`. One joined call inserts a row, a second says `SELECT 1`, and the owner commits. The audit row has '' and not 'system'.

**Repeats:** 3 of 3 runs at e50dfd9a, on PostgreSQL 15. It passes at f5844a5e.

**Control:** the transaction has one call. That passes.

**Cause:** `in_effect` in `settings.rs` reads `IN_EFFECT` with `texts`, which turns null into ''. `apply_for_triggers` then sets each name, which defines it for that pooled session for good. A fix could leave out the names whose value is null when it sets them.

**Fix:** Only settings whose values have changed are put back.

**Test:** `a_deferred_trigger_runs_under_the_settings_of_its_own_commit`.
