---
state: fixed
---
# A Java pool serves a database while the load of a whole dump stalls, or goes row by row

Known from reading the code, and reproduced by an independent check.

**How it showed.** During a stalled load, a transaction saw an order without its bill, and committed.

**Cause.** The pool looked for a loader among the database's sessions. One that stalls looks like one that has finished, and one that inserts single rows like any program.

**Fix.** [The operator says when a load is over](../java-databases.md#loads). The log has the identity of `amalgam_branches`, and once that changes the pool serves nothing until the operator has run the statement in its error.

**What is left** is a bound: [single tables](java-refilled-table-goes-unnoticed.md).

**Tests.** `LoadTest`, `loadThatStallsIsRefusedHoweverLongItIsQuiet` and `copyOnServerThatHasNeverReplicatedCountsAsLoad`.
