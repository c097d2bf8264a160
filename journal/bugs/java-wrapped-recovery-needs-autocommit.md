---
state: fixed
---
# Java's recovery commits no branch if its connector turns autocommit off, and wraps the driver's `XAResource` or shares the program's connection

Left by [a fix](java-enlisted-postgres-without-autocommit.md).

**How it shows.** A branch whose own commit has failed stays prepared, with its locks, and a warning is logged each minute. Nothing is lost.

**Cause.** PostgreSQL's driver lists the branches in a local transaction, and then refuses to commit any. MariaDB finishes none without autocommit.

**What was rejected.** To turn autocommit on, or end that transaction, on a connection that may be the program's. That could commit or drop the program's own work. Behind a wrapper, we cannot see whose connection it is.

**Fix.** [Databases take part only through a pool](../java-databases.md), and their own connections are refused. A pool opens the connection for recovery itself.

**Tests.** `databaseCannotBeRegisteredUnchecked` and `connectionOfDatabaseCannotBeEnlisted`.
