---
state: fixed
---
# A Java pool accepts a database that is up to two seconds of commits ahead of its restored cluster, so those commits are half there

Known from reading the code, and reproduced by its test.

**How it showed.** After a backup, one more transaction added a bill in MariaDB and an order in a store. The restored cluster took over the database. A transaction then read two bills and one order.

**Cause.** A pool exchanged its receipts for a step of a counter first in the database, and then in the log. A crash between the two left the database one step ahead, so the pool had to allow that. It also counted receipts that the log did not know.

**Fix.** The log now takes each step first, and names its commits. The database steps and deletes those receipts in one transaction. So it may be one step behind, if it has the receipts, but never ahead. A committed receipt that the log does not know is refused too. A restored log that has no counter is no longer offered the statement that takes a database over.

**Cost.** One database commit a second fewer. A cut from the second between the last commit and its step is refused, although nothing is missing. A jar of 1b8ef2bc does not read the new record, and refuses the database until the name is retired. That of f5844a5e skips it.

**Tests.** `databaseOneReceiptAheadOfRestoredClusterIsRefused`, `databaseOneStepAheadOfRestoredClusterIsRefused`, and as a control `restoredClusterTakesOverDatabaseThatMatchesIt`.
