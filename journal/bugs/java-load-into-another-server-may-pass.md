---
state: open
kind: wrong answer
note: >
  That server has replicated, or has the former one's ids and was restarted. Start the programs only after a load has ended without an error.
---
# A Java pool may serve an unfinished load into another MariaDB server

Known from reading the code, and reproduced by its tests. Transactions miss the rows that were not loaded.

| the server | the pool takes it for |
| --- | --- |
| has another `server_id`, and has replicated at some time | a replica that takes over |
| has the same `server_id` and `table_id`, and has restarted since the load, before any pool saw it | the former server, after a `chown` of its files |

**Why it is open.** MariaDB shows a user no identity of its data directory. To refuse both would make each failover wait for an operator, and each start on a volume whose modes Kubernetes resets.

**Tests.** `MoveTest.expectedToFailLoadIntoServerThatHasReplicatedIsRefused` and `expectedToFailLoadIntoNewServerIsRefusedAfterItsRestart`.
