---
state: fixed
---
# The PostgreSQL proxy refuses a row with the text "Reset password." if its table has a trigger that uses EXECUTE.

Found by an independent check.

**Kind:** other.

**Promise:** A service keeps its driver, and valid statements work as in PostgreSQL, apart from the listed differences.

**Steps:** A table has a generic history trigger with `EXECUTE format('INSERT INTO %I ..')`. psycopg inserts `Reset password.` or `Pack, then set off.` as a bound parameter. The statement fails with 0A000, and its transaction is lost. So an end user's text decides whether a write works.

**Repeats:** 3 of 3. The code of 1b8ef2bc does not have it.

**Control:** The same texts without the full stop are stored, as all are by PostgreSQL itself.

**Cause:** If any code in reach is dynamic, `read_back` gives every parameter and string to `Setter::in_source` as SQL. `reset password.` then counts as a session's setting with a computed name, which `Setter::all` refuses.

**Fix:** Only a string that stored code executes, or joins to another, can have a computed name.

**Test:** `ordinary_dynamic_sql_is_not_taken_to_make_a_setting`.
