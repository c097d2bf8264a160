---
state: fixed
---
# A Java pool for a database other than MariaDB, MySQL and PostgreSQL does not notice a lost commit

Known from reading the code, and reproduced by its test.

**How it showed.** The pool's name was pointed at an empty database, which it used without a word.

**Cause.** Only those three got receipts.

**Fix.** Every pool keeps them, in standard SQL. A scan would wait for other branches' receipts in Derby, and at `READ UNCOMMITTED` it failed under load in H2. So such a pool scans only at its start, and then reads single rows. Every branch now writes, so H2 no longer vetoes one that only reads.

**Cost.** Such a pool needs the table `amalgam_branches`, and makes three more queries for each transaction. `setReadOnly` in a transaction is only a hint there.

**Test.** `poolForAnyOtherDatabaseNoticesLostCommit`, on MariaDB under another name. Derby 10.14 and H2 2.1 were run by hand, with four owners beside an open branch. SQL Server, Db2 and Oracle were not tried.
