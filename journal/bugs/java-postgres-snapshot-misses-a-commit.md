---
state: fixed
---
# A Java transaction that reads PostgreSQL sees half of a commit, and commits

Found by an independent check.

**How it showed.** A reader found an acknowledged order in the store and not in the database, even with `FOR SHARE`.

**Cause.** PostgreSQL's reads lock nothing at any level.

**Fix.** Branches at the default level take turns, and the detector sees those waits. See [the design](../java-pool.md).

**Cost.** One such transaction at a time for each database.

**Tests.** `readerOfPostgresKeepsWritersOfAnyLevelOut`, `readersOfPostgresSeeNoMixUnderLoad`, `outerTransactionIsNotShownHalfOfItsInnerOne`.
