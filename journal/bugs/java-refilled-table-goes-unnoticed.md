---
state: bound
---
# A Java pool serves a table that another client has refilled, or restored alone in MariaDB

Known from reading the code, and reproduced by its test.

**How it shows.** Transactions miss that table's half of earlier commits. So they do for the tables that a dump replaces before it reaches `amalgam_branches`.

**Why it is a bound.** The commit was kept, and somebody has overwritten it outside any transaction. An operator who puts back an old copy sends the same statements as a migration that
rebuilds the table, or a nightly import. A trigger that guarded the table would refuse that import, and MariaDB's `TRUNCATE` passes a trigger anyway.

**The bound.** Whatever another client writes to your tables stands, old rows included, so stop the service and restore whole databases.

**What was tried.** A PostgreSQL table that is made anew [is refused](java-replaced-postgres-table-is-served.md), by its oid. MariaDB has no such mark. These were measured on one table in 10.11:

| after | InnoDB's `table_id` | `create_time` |
| --- | --- | --- |
| `ADD COLUMN` | the same | new |
| `MODIFY`, or `OPTIMIZE TABLE` | the next | new |
| the load of its dump | the next | new |

So that rule would stop a program at each `OPTIMIZE TABLE`. The server's counts of statements cannot tell them apart either: they name no table, and a dump's load, like a migration, has both `CREATE TABLE` and `ALTER TABLE`.

**Test** of the bound: `whatAnotherClientMakesOfOneTableStands`.
