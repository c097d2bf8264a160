# A Java transaction that needs a server's lock from the one that it has suspended waits until a deadline, unless Spring suspended that and the program has an XA resource

Known from reading the code, and reproduced by its test. Open.

**How it shows.** The inner transaction aborts as `timeout`. No answer is wrong.

**Cause.** After JTA's plain `suspend`, two programs look the same: in one, only this thread will resume the transaction, and in the other, a second thread does so after five seconds. Only the first has a cycle.
Under Spring [the wait is sure, and is reported](java-cycle-through-a-suspended-transaction.md). But only a server can report a wait, and a program without a resource has none.

**Left to try.** A message by which an owner tells its daemon of such a wait.

**Test,** which is expected to fail: `expectedToFailWaitForKeyOfSuspendedTransactionIsBroken`.
