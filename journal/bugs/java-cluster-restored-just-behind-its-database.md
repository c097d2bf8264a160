# A Java pool accepts a database that is up to two seconds of commits ahead of its restored cluster, so those commits are half there

Known from reading the code, and reproduced by its test. Open.

**How it shows.** After a backup, one more transaction adds a bill in MariaDB and an order in a store. The restored cluster takes over the database. A transaction then reads two bills and one order, and nothing reports the loss.

**Cause.** About once a second, a pool exchanges its receipts for one step of a counter, first in the database and then in the log. A crash between the two leaves the database one step ahead, so the pool must allow that. It also counts receipts that the log does not know. A restore that loses no more than that looks the same.

**Way around.** Restore the database to the time of the cut, or stop the Java programs before the last backup.

**Left to try.** Log each step before the database takes it, and refuse a receipt whose transaction the log never had. No fix has been attempted.

**Test,** which is expected to fail: `expectedToFailDatabaseOneCommitAheadOfRestoredClusterIsRefused`.
