---
state: fixed
---
# A Java pool serves a PostgreSQL table that was restored alone, without its later commits

Known from reading the code, and reproduced by its test.

**How it showed.** After `pg_restore --clean -t bills`, transactions missed that table's half of earlier commits.

**Cause.** The pool checked only its own table.

**Fix.** The first branch that writes a table notes its name and oid in `amalgam_branches`. The pool lends no connection while that name stands for another table, and its error gives the statement that accepts this. As with the adapter, a table may be replaced through the pool, and other sessions may alter, vacuum or empty it. The load of a whole dump changes all oids, which the notes then follow.

**Cost.** One more query for each lease, which returns a row for each table with commits, and one for each branch. A migration outside the pools that replaces such a table must be accepted by hand. Only the last 1,000 dropped tables are remembered.

**What is left.** [MariaDB's tables, and those that are emptied and filled again](java-refilled-table-goes-unnoticed.md).

**Tests.** `TableTest`.
