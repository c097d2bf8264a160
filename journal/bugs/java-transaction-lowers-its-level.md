---
state: fixed
---
# One call lowers a Java transaction's isolation level below its pool's, so that it can see half of a commit

Known from the manual. An independent check pointed out that a library may make that call without the program's knowledge.

**How it showed.** After `setTransactionIsolation` or `SET TRANSACTION`, a transaction of a default pool took no read locks and no turn, and still committed.

**Cause.** The pool took any level that came before the first query.

**Fix.** A level below the pool's is refused, and the transaction keeps its own. Only the argument of `dataSource` asks for weaker reads. A transaction that has come down by another way is vetoed at its commit, as after `RESET transaction_isolation` before PostgreSQL 16.

**Cost.** A program that lowered its level needs a pool that names the weaker one. Its transactions may raise theirs.

**Tests.** `levelBelowThePoolsIsRefusedAndTheTransactionKeepsItsOwn` and `transactionThatHasResetItsLevelDoesNotCommit`.
