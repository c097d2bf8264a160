---
state: fixed
---
# A Java transaction sees half of a commit, and commits, if that commit changed only a large object in PostgreSQL

Found by an independent check.

**Kind** wrong answer.

**Promise** At the default level a transaction sees no half of a commit, and a read after an acknowledgement sees it. A transaction at a weaker level takes its turn to commit if it has written.

**Steps** A reader at the default level runs a first query. A writer calls `lo_put`, adds one in a store, and commits. It is either on another thread at READ COMMITTED, or an inner transaction of the reader at the default level. The reader then gets the old object and the new count, and commits.

**Repeated** 2 of 2 runs for each kind of writer.

**Control** With the value in a table, the reader sees neither half, or is vetoed.

**Cause** `TurnTaker.seal` judges by table locks whether a branch has written, and `TABLES` leaves out `pg_catalog`, where `pg_largeobject` is. With an empty set it neither waits for the turn nor overtakes its rivals. JDBC's `Blob.setBytes` writes to the same table.

**Fix** The table of large objects counts like any other. A weaker branch also takes its turn if it has used up a command number, as any change to the catalog does.

**Cost** One more statement for a weaker reader. One that has locked rows or opened a large object now waits for its turn too.

**Test** `weakerWriterOfLargeObjectOrTheCatalogWaitsForItsTurn`, `outerTransactionIsNotShownAnOutdatedLargeObject`.
