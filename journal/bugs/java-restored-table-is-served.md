---
state: open
kind: wrong answer
---
# A Java pool serves a database whose receipts are whole although another table is not: after one table is refilled, or restored in MariaDB, or while a dump's load into MariaDB stalls or goes row by row

Known from reading the code, and reproduced by its test.

**How it shows.** Transactions miss that table's half of earlier commits.

**Cause.** A pool shares its database with other sessions, and checks only its own table. An operator who replaces a table by an old copy sends the same statements as a migration that rebuilds it, or a job that clears it on purpose. A loader that stalls looks like one that has finished, and one that inserts single rows like any program. The pool must go on after the second of each pair.

**Way around.** Restore whole databases, and stop the program meanwhile.

**What was tried.** A PostgreSQL table that is made anew [is now refused](java-replaced-postgres-table-is-served.md), by its oid. MariaDB has no such mark. These were measured on one table in 10.11:

| after | InnoDB's `table_id` | `create_time` |
| --- | --- | --- |
| `ADD COLUMN` | the same | new |
| `MODIFY`, or `OPTIMIZE TABLE` | the next | new |
| the load of its dump | the next | new |

So that rule would stop a program at each `OPTIMIZE TABLE`. The server's counts of statements cannot tell them apart either: they name no table, and a dump's load, like a migration, has both `CREATE TABLE` and `ALTER TABLE`.

**Test,** which is expected to fail: `expectedToFailTableThatHasLostItsCommitIsRefused`.
