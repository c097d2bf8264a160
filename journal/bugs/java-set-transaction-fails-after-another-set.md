---
state: fixed
---
# In a Java pool for PostgreSQL, SET TRANSACTION cannot change the level after another SET, or import a snapshot

Known from reading the code, and reproduced by its test.

**How it showed.** After `SET`, `LOCK` or `setSchema`, a change of level failed with "must be called before any query". `SET TRANSACTION SNAPSHOT` always failed.

**Cause.** The first statement starts the branch, which begins with the pool's own queries.

**Fix.** While a branch has run only such statements, the pool can roll it back, start it anew, and repeat them. It imports a snapshot as it starts. The default level still refuses one, since that would be from before its turn.

**Cost.** A few round trips for such a change.

**Tests.** `levelCanBeChosenAfterStatementsThatTakeNoSnapshot`, `snapshotCanBeImportedOnlyAtWeakerLevel`.
