---
state: fixed
---
# A Java pool refuses a promoted synchronous standby that has every commit

Found by an independent check.

**How it showed.** A step of the counter waited for the standby. A restart of the primary made it visible, and the log took it. The standby then seemed to lack commits.

**Cause and fix.** The database took each step first. [The log now does](java-cluster-restored-just-behind-its-database.md), and accepts a database that is one step behind if it has the receipts.

**Cost.** None.

**Test.** `receiptThatAnEarlierRunHasLeftIsDeleted` has such a database.
