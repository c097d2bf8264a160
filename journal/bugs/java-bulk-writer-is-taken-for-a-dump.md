---
state: fixed
---
# A Java pool that starts beside an ordinary bulk writer on MariaDB refuses all work while that goes on

Found by an independent check.

**How it showed.** Another connection inserted 5,000 rows at a time, with backquotes as ORMs write them. Every transaction of the new pool aborted as `failure`.

**Cause.** [A dump's load](java-half-loaded-dump-is-served.md) sends the same statements. At a start, the pool did not know whether its `amalgam_branches` had been made anew.

**Fix.** The log keeps the time of the table that was last accepted. The pool looks for a loader only if that differs, if its log has used the database, and if some table there is under a day old. So such a writer can hold it up only just after a real load.

**Cost.** One record at each start and checkpoint. A load that spends over a day on one table is missed.

**Tests.** `poolStartsBesideBulkWriter`. `SwitchoverTest.databaseIsRefusedWhileItsDumpIsLoaded` had played this very writer as its loader, and now also makes the table anew.

**Since then.** The pool looks for no loader. [The operator says when a load is over](../java-databases.md#loads).
