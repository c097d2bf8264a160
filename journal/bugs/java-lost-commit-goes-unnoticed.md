---
state: fixed
---
# A Java pool goes on with a database that has lost commits

Known from reading the code, and reproduced by its test.

**How it showed.** A restored database, or another one under the same name, was used without a word.

**Cause.** Nothing in the database was tied to the log.

**Fix.** Each branch writes a receipt, and a counter stands for old ones. The pool checks them whenever it lends a session. See [the design](../java-pool.md).

**Cost.** A table, an insert, a delete and a query for each branch, and a commit and a force each second. A database with a loss is refused until an operator acts.

**Tests.** `databaseThatIsRestoredInPlaceIsRefusedAtOnceUntilItIsBack`, `anotherDatabaseIsRefusedUntilTheNameIsRetired`, `counterThatDiffersFromTheLogIsRefusedAfterRestart`.
