---
state: fixed
---
# A MariaDB or PostgreSQL connection that a Java program enlists itself can lose a commit, and its database is used on

Known from reading the code, and reproduced by its tests.

**How it showed.** The database was restored, or an operator rolled a branch back while its link was broken. The owner had been told "committed", and later transactions ran without that half.

**Cause.** Only pools wrote receipts, since an `XAResource` carries no statement.

**Fix.** Both drivers keep their connection in a field of their `XAResource`. Each enlisted branch now writes a receipt there, and `enlist` first checks the database as a pool does. A transaction may have several branches at one resource, so its vote names their receipts.
In PostgreSQL the receipt comes at the branch's end. At its start it would take the snapshot, after which the program could choose no level.

**What gets no receipt.** A branch whose user may not write `amalgam_branches`, and a resource whose connector cannot make that table, or gives the same connection each time. Those programs worked before, so they go on, with a warning. They share [the bug that is left](java-enlisted-resource-is-not-watched.md). A resource whose log has counted on receipts is refused if its table is out of reach.

**Cost.** One more connection, and the table. Three queries for each `enlist`, which concurrent ones share, and one or two statements for each branch.

**Tests.** `EnlistedTest`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its tests. `DriverTest` holds that.
