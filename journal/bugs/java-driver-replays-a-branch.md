---
state: fixed
---
# MariaDB's driver 3 can replay a Java branch on a new connection, and so hide that it has lost its locks

Suspected by an independent check, and not reproduced, since that driver was not at hand.

**Cause.** With `transactionReplay`, it repeats a transaction's statements after a lost connection, and reports no error. What the program has read may have changed meanwhile.

**Fix.** `dataSource` refuses a URL with that option.

**Cost.** None. `transact` repeats such work safely.

**Test.** `driverThatWouldReplayItsBranchIsRefused`.
