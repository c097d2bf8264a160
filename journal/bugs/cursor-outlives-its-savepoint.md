---
state: fixed
---
# Through the PostgreSQL proxy, a driver's cursor outlives `ROLLBACK TO` its savepoint, and gives rows that were rolled back.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** The proxy answers as PostgreSQL does, apart from the listed differences.

**Steps:** In a nested transaction, asyncpg inserts two rows, opens a cursor, and fetches one. That block is rolled back. The cursor then gives the second row, which does not exist. A cursor that had fetched nothing gives no rows, and no error.

**Repeats:** 3 of 3. The code of 1b8ef2bc refused `ROLLBACK TO`.

**Control:** PostgreSQL itself says that the portal does not exist.

**Cause:** `Session::roll_back_to` does not close the portals that were bound since the savepoint.

**Fix:** They are closed.

**Test:** `a_portal_ends_with_the_savepoint_in_which_it_was_bound`.
