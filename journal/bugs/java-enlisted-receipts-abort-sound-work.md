---
state: fixed
---
# The receipts of enlisted MariaDB connections abort transactions beside a dump, and all with a statement binlog

Found by an independent check of [those receipts](java-enlisted-database-is-not-watched.md).

**Beside a dump.** `mariadb-dump` locked `amalgam_branches`, and waited for the branch's table. The receipt came last, and closed a cycle. In MariaDB it now comes first, as in a pool. A dump that begins between the receipt and the first use of a table with an earlier name can still make one, as with any two tables.

**With `binlog_format=STATEMENT`.** InnoDB refuses writes at `READ COMMITTED` there, which was the level of our own sessions, also in pools. They now use `REPEATABLE READ` on such a server.

**Cost.** One query for each such session.

**Tests.** `receiptClosesNoCycleWithDump`, `serverThatLogsStatementsTakesReceipts`.

**Since then.** [Databases take part only through a pool](../java-databases.md), which has replaced this fix and its tests. `DriverTest` holds that.
