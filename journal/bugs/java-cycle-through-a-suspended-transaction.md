---
state: fixed
---
# A Java cycle through a suspended transaction lasts until a deadline

Known from reading the code, and reproduced by its test.

**How it showed.** A `REQUIRES_NEW` method needed its caller's row or key, and ended as `timeout`. So did one that waited for a third transaction, which waited for the caller's turn.

**Cause.** Nobody told the detector that the suspended transaction waits for its thread.

**Fix.** One of its resources now reports that, if Spring has suspended it. A statement outside any transaction counts as its own.

JTA's `suspend` alone proves no wait, since another thread may resume the transaction at any time. To report one could make a false victim. There, a statement that has waited 2 s for a transaction that its own thread has suspended aborts as `conflict`.

**Cost.** That abort also hits a program whose other thread would have resumed the holder later.

**Tests.** `innerTransactionThatNeedsItsCallersRowIsVictim`, `innerTransactionThatNeedsItsCallersKeyIsVictim`, `transactionWhoseRowItsThreadNeedsOutsideIsVictim`, `cycleThroughTheTurnOfSuspendedTransactionIsBroken`, `transactionThatWaitsForTheOneThatItHasSuspendedIsAborted`.
