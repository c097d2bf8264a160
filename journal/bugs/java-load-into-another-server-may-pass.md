---
state: fixed
---
# A Java pool may serve an unfinished load into another server

Known from reading the code, and reproduced by its tests. Transactions missed the rows that were not loaded.

| the server | the pool took it for |
| --- | --- |
| MariaDB, with another `server_id`, which has replicated at some time | a replica that takes over |
| MariaDB, with the same `server_id` and `table_id`, which has restarted since the load | the former server, after a `chown` of its files |
| PostgreSQL, with the same oid, and a `system_identifier` that is the same or hidden | the former server |

**Fix.** [The guesses are gone](../java-databases.md#loads). In MariaDB any other identity needs the operator's row, which may be written in advance for a replica. In PostgreSQL each new session must find a row that no dump can copy.
A pool whose daemon was away for a moment could also take its log for empty, and accept any table. It now refuses then. That race has no test.

**Tests.** `MoveTest`, with real servers. `TableTest.loadThatKeepsTheTablesOidIsRefusedUntilItIsAccepted` and `newNameDoesNotAcceptLoadForTheOthers`.
