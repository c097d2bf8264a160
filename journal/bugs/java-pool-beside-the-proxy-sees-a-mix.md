---
state: fixed
---
# A Java transaction sees half of a commit if its PostgreSQL database is also behind the proxy

Found by an independent check.

**How it showed.** It counted no bills. Another owner added one through the proxy, with tea in a store. The first then saw the tea, and committed.

**Cause.** Only the turn protects a pool's reads, and the adapter's writers take none.

**Fix.** In a database that has the adapter's table, a statement at the default level is vetoed if it uses a table that the adapter's role may write. The error names three ways out. Other tables, and weaker levels, work as before.

**What was rejected.** If the adapter took the turn to vote, every Java transaction would hold up all its commits, within their limit of 3 s. Locking a table after a statement comes too late for the pool's snapshot.

**Cost.** A query after each statement in such a database. A pool and a service that share a role must part, or the pool must name a level.

**Test.** `tableThatTheProxyMayWriteIsVetoedAtTheDefaultLevel`.
