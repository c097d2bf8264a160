---
state: bound
---
# Through a Java pool, a row outlives its abort if another client makes its MariaDB table without XA during that branch

Known from reading the code, and reproduced by its tests.

**What was fixed.** The pool [lists such tables](../java-databases.md#engines) with its own user's rights, so it missed those that only another user's trigger, routine or view may write, or a role that the branch takes on. It now refuses all of those, unless the program names them or the user can list all tables.
A list that an old session had made also stood for a new session with more rights. It no longer does.

**What remains.** A branch is checked as it starts, and MariaDB lets it run no DDL. So only another client can put such a table, or a way to one, within its reach.

**Why that is a bound.** MariaDB has no setting that refuses the write. A check before each statement would still race with the DDL, and only `BACKUP STAGE` or a global read lock holds off a new table, for all clients of the server. A veto after the write would keep the row too.
So it falls under the rule that whatever another client does to your tables stands.

**It is reported.** After an abort, the pool checks again if any DDL has run. If it would now refuse the database, it logs an error, and throws that in place of the abort, so `transact` does not try again. If the database does not answer then, the next branch is vetoed with the table's name.

**Tests.** `EngineTest`. Those of the bound are `rowInOneThatAnotherClientMakesDuringItsBranchStaysAndIsReported` and `abortThatMayHaveLeftSuchRowIsNotRetriedEvenIfItsSessionWasLost`.
