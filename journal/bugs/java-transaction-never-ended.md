---
state: fixed
---
# A Java transaction that nobody ends is never freed

Known from reading the code, and reproduced by its test.

**How it showed.** A thread began a transaction and died, or suspended and forgot it. Its native half and its closed connection stayed in memory.

**Cause.** Only a commit or a rollback freed them. A `Cleaner` would not help, since its resources keep it reachable.

**Fix.** A timer frees them a second after the deadline. It first asks why the transaction aborted, so that a late owner still hears an operator's veto. It does not roll back a connection that the program has enlisted, whose next statement would then commit alone.

**Cost.** A timer for each transaction.

**Tests.** `transactionThatNobodyEndsIsFreedAfterItsDeadline`, `ownerThatReturnsAfterItsTransactionWasFreedCommitsNothing`.
