---
state: fixed
---
# A Java pool serves a database while its dump is still being loaded

Found by an independent check.

**How it showed.** Transactions counted no bills and one order, and committed.

**Cause.** `amalgam_branches` comes early in a dump, and the pool looked only at that.

**Fix.** When that table is new to it, the pool waits until it has its key, and no loader has been seen for a second. It knows one by its name in PostgreSQL, and by its statements in MariaDB and MySQL. [One that stalls there is missed](java-restored-table-is-served.md).

**Cost.** A query for each session that is lent.

**Tests.** `databaseIsRefusedWhileItsDumpIsLoaded`, for each database.

**Since then.** The pool looks for no loader. [The operator says when a load is over](../java-databases.md#loads).
