---
state: fixed
---
# A Java transaction waits for its own turn in PostgreSQL, or shares that of one which another thread has resumed

Known from reading the code, and reproduced by its test.

**How it showed.** Two threads began one transaction's branches under two names at once, and it aborted as `deadlock`. And a reader that had been handed to another thread was vetoed by its first thread's next write.

**Cause.** Neither branch saw the other's turn. A thread counted a transaction as suspended until it ended.

**Fix.** A transaction's branches start one at a time, and `resume` ends the suspension.

**Cost.** None.

**Tests.** `twoNamesThatStartAtOnceShareTheTurn`, `transactionThatAnotherThreadHasResumedIsWaitedFor`.
