# After a full-text search, a Java pool overwrites FOUND_ROWS() and ROW_COUNT(), and the transaction commits the wrong count

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** a pool's connection gives the database's own answers, and a commit saves what the program computed.

**Steps:** on MariaDB at the default level, run `SELECT SQL_CALC_FOUND_ROWS ... MATCH ... LIMIT 2`, which finds 7 rows, and then `CALL note(FOUND_ROWS())`, or `INSERT ... VALUES (FOUND_ROWS())` into a table with a trigger. The user cannot read that procedure or trigger, which do not search. It commits 1. After `UPDATE ... WHERE MATCH`, `ROW_COUNT()` gives -1 in the same way. `GET DIAGNOSTICS @n = ROW_COUNT` gives -1 with any rights, and with no routine. Also, `Statement.getWarnings()` is null after an `INSERT IGNORE` that has changed a value, if the table has such a trigger.

**Repeated:** 3 of 3 runs. It is new: the build before `SearchGuard` gives 7 each time. **Control:** with `LIKE`, all counts are 7.

**Cause:** `SearchGuard.admit` skips `check()` before a statement about the last one only if `!locks && care == NONE`. Otherwise it sends `SHOW STATUS` first, and lets the statement run. It should keep the count or abort as `conflict`, as it does when `isWatched`. `ABOUT_LAST_STATEMENT` also lacks `GET DIAGNOSTICS`, `SHOW WARNINGS` and `@@warning_count`.
