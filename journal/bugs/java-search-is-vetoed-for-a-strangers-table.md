# A Java program's plain full-text search is vetoed for good if another database on its MariaDB server has a full-text table

Found by an independent check. Open.

**Kind:** other.

**Promise:** "A search by `MATCH ... AGAINST` locks its whole table". Only one "in a view, routine or trigger that the user cannot read" may be vetoed (docs/java.md).

**Steps:** the user has all rights on its own database, and none on another, which has a full-text table. It runs a JDBC batch of `UPDATE docs ... WHERE MATCH(body) AGAINST(?)`, or a query that uses a searching `WITH` clause or readable view twice. The first try aborts as `conflict`, and every later one is vetoed with "Grant SELECT on" the other application's table.

**Repeated:** 3 of 3 runs. It is new: the build before `SearchGuard` commits both. **Control:** both commit if the other table has no full-text index.

**Cause:** `covered` is the number of times that `AGAINST` is in the text, but `Feature_fulltext` counts each row of a batch and each use of a `WITH` clause. `SearchGuard.check` takes the excess for a hidden search, although the statement reaches nothing opaque, and learns `LOCK_ALL`. That needs every full-text table of the server.
