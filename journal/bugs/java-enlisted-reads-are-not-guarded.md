---
state: fixed
---
# Reads on a connection that a Java program enlists itself can see half of a commit, and in PostgreSQL miss an acknowledged one

Known from the manual, and reproduced by its tests.

**How it shows.** In MariaDB, the connection loses its session and its locks, and a later call shows the other half of a commit. That transaction then aborts. In PostgreSQL no read locks, so the transaction also commits. It also misses an acknowledged commit whose branch is still prepared.

**Cause.** The program's statements on its own connection pass through no code of ours. A pool checks the locks after each statement, and takes the database's turn before the first.

**What was rejected.** To take the turn at `enlist`. The program chooses its level only afterwards, so programs at PostgreSQL's default level would run one at a time, with no way to decline. To confirm the branch after each call would catch the first test's order, but not a statement that follows the call. Neither was built.

**Fix.** [Databases take part only through a pool](../java-databases.md), and their own connections are refused. A pool guards its reads.

**Tests.** `databaseCannotBeRegisteredUnchecked` and `connectionOfDatabaseCannotBeEnlisted`.
