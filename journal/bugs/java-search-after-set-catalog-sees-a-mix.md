---
state: fixed
---
# After setCatalog, a Java transaction's search through a view sees half of a commit before it aborts

Found by an independent check.

**Kind:** wrong answer.

**Promise:** "a transaction sees no half of a commit, even if it then aborts" (docs/java.md).

**Steps:** on MariaDB, call `setCatalog("two")`, and count the rows of a view there that searches by `MATCH`. Another transaction commits a matching row, with tea in a store. The first sees no row, and the tea. Its commit then aborts as `conflict`.

**Repeated:** 5 of 5 runs. The build before `SearchGuard` also commits it. **Control:** named as `two.greens`, the view is locked, and neither half is seen.

**Cause:** `FullText.forecast` looks up bare names in the database of the session that read the catalog, not in the branch's current one.

**Fix:** it also looks in the database that the driver reports as current. That follows `USE` too, and costs no query.

**Test:** `searchAfterChangeOfDatabaseIsForeseen`.
