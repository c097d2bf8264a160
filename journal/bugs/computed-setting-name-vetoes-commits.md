---
state: fixed
---
# An unused function that computes a setting's name, as in current_setting('app.' || key), vetoes every transaction of two calls that leaves a deferred trigger.

Found by an independent check.

**Kind:** other.

**Promise:** Valid SQL works through the proxy, and deferred triggers run when the owner asks to commit.

**Steps:** The database has a function with `current_setting('request.jwt.claim.' || key, true)`, which nothing calls. One joined call inserts into a table with a deferred trigger that does nothing, and a second says `SELECT 1`. The commit is vetoed with `invalid configuration parameter name "request.jwt.claim."` (42602).

**Repeats:** 3 of 3 runs at e50dfd9a, on PostgreSQL 15. It passes at f5844a5e.

**Control:** the function spells the name out. That passes.

**Cause:** `IN_EFFECT` in `settings.rs` takes the string's start for a name, and `apply_for_triggers` then sets it. By reading, a call that another has come between is given the same list. Leaving out names whose value is null would mend this, and the unset setting that turns empty.

**Fix:** Only settings whose values have changed are put back.

**Test:** `a_deferred_trigger_runs_under_the_settings_of_its_own_commit`.
