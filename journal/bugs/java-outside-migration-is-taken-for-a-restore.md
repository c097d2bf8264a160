---
state: open
kind: delay
---
# A Java program is refused, until an operator accepts it, after a migration has made one of its PostgreSQL tables anew outside its pools

Found by an independent check.

**How it shows.** A table has a commit of a pool. A migration tool with a connection of its own then drops it and makes it anew. Transactions abort as `failure` until somebody runs the statement that the error gives. Nothing is lost.

**Cause.** It is the cost of [noticing a restored table](java-replaced-postgres-table-is-served.md). Those statements pass through no code of ours, a restore sends the same, and PostgreSQL does not say which session has made a table.

**What was rejected.** To accept a new table while it is empty, since a restored one is empty at first. To accept one whose columns are new to the pool, since so are those of a dump from before a migration. To undo that fix, since its bug lost commits in silence.

**Way around.** Replace the table through a pool.

**Test,** which is expected to fail: `expectedToFailMigrationBesideThePoolMayMakeTableAnew`.
