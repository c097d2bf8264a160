---
state: fixed
---
# An aborted Java transaction keeps its rows while its database takes no connections

Found by an independent check.

**How it showed.** At `max_connections`, a waiting statement outlasted its deadline by 50 s.

**Cause.** The driver cancels over a new connection, and nobody tried again.

**Fix.** The pool kills the session over one that it keeps, and again each second.

**Cost.** One more connection for each pool, and two on PostgreSQL.

**Tests.** `databaseThatTakesNoMoreConnectionsFreesTheRowsOfAnAbort`.
