---
state: fixed
---
# A Java pool takes a restore for its program's migration, or the reverse

Found by an independent check of [the fix for replaced tables](java-replaced-postgres-table-is-served.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A `CALL` during the restore of one table accepted the loss | Any `CALL` counted as a migration of all tables | The pool reads the bodies of the routines that a statement calls. It accepts only the tables that their DDL names, or all if that is dynamic |
| After `SELECT rotate()`, or a `CALL` behind a comment, all work was refused | Those did not count | The same |
| `LOCK TABLE` after the restore accepted the loss | A branch with that lock counted as the table's maker | A branch that has used a replaced table has another session check the notes. That sees only what others have committed |
| A branch that waited behind the pool's own migration aborted as `failure` | It went by the notes from before its turn | The same |
| After a branch had swapped two schemas, all work was refused | That takes no lock on a table | A branch also notes the tables of schemas that have changed since it began |

**Cost.** One more query for a statement outside a transaction that may call a routine.

**Tests.** `neitherCallNorLockAcceptsAnothersRestore`, `tableMayBeReplacedByRoutineOrBySwapOfSchemas`, `branchThatWaitedBehindThePoolsMigrationCommits`.
