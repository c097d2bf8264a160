---
state: fixed
---
# The PostgreSQL proxy vetoes a joined request that says `SET LOCAL`, if a function that it calls could have made that setting for the session.

Found by an independent check.

**Kind:** other.

**Promise:** A service keeps its driver and its SQL, and programs that follow the last release's manual keep working.

**Steps:** A joined request says `SET LOCAL app.tenant = 'ada'`, and calls a function that sets a default for the session only if that is empty. The function sets nothing. `COMMIT` fails with 0A000. Seen twice: the same for a wrapper of `set_config` that is passed `true` for its scope.

**Repeats:** 3 of 3. The code of 1b8ef2bc does not have it.

**Control:** Without the branch that never runs, it commits.

**Cause:** `keep_changes` marks the scope as unknown although the value has not changed, and `ask_for_scopes` refuses each joined commit with such a setting. That is a chosen cost, but the manual does not list it.

**Fix:** A constant value that does not show was not set. The `COMMIT` is still refused if the code computes that value or its scope, since PostgreSQL does not say what ran. The manual lists that.

**Test:** `a_setting_that_nested_or_dynamic_code_makes_lasts_or_is_refused`.
