---
state: fixed
---
# A Java transaction that has lost a lock is shown half of another's commit, even after `confirm`

Known from reading the code, and reproduced by its test.

**How it showed.** Its session was killed, another transaction committed, and its next call showed that commit.

**Cause.** No daemon sees a statement's result, and nobody asked the database after a call.

**Fix.** Each statement and each fetch is followed by a confirmation of all else that the transaction has used. Each call, and `confirm`, checks its pooled branches. That is done from another session, since a query on the branch's own would load a streamed result into memory, and change `FOUND_ROWS()`.

**Cost.** A `confirm` for each statement after the first call, and a query for each call after the first statement. Those queries share one session for each pool.

**Tests.** `replyAndConfirmFailOnceTheDatabaseHasLostItsLocks`, `statementFailsOnceAnotherDatabaseHasLostItsLocks`, `statementShowsNothingUnlessEarlierServersStillHaveTheirLocks`.
