---
state: fixed
---
# A Java transaction that needs a server's lock from the one that it has suspended waits until a deadline, unless Spring suspended that and the program has an XA resource

Known from reading the code, and reproduced by its tests.

**How it showed.** The inner transaction aborted as `timeout`. No answer was wrong.

**Cause.** Only a server can report a wait, and a program without a resource had none. And after JTA's plain `suspend`, two programs look the same: in one, only this thread will resume the transaction, and in the other, a second thread does so after five seconds. Only the first has a cycle, so neither may have a victim.

**Fix.** The program reports these waits by a server without a name, which needs no right and connects when first needed. [Resources no longer do so](java-cycle-through-a-suspended-transaction.md).
After a plain `suspend`, the wait is reported as a guess, once a call of the inner transaction has lasted for 2 s. An independent check found that a first version counted from that transaction's begin, and so aborted brief waits. When the detector asks to confirm it, the server ends it and says no. The program then aborts the inner transaction as `conflict`, as it already did for a wait in a database. One that waits for anybody else goes on.

**Cost.** That abort also hits a program whose other thread would have resumed the holder later. One more connection to the daemon.

**Tests.** `waitForKeyOfSuspendedTransactionEndsAsConflict`, `cycleThroughSuspensionIsBrokenInProgramWithoutResources`, and `longWaitBesideSuspendedTransactionAbortsNeither` as a control.
