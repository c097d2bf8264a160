---
state: fixed
---
# The Java pool ran statements in the wrong transaction, and could lose them

Found by an independent check of the Java client.

`PoolTest` has each case, and each failed before its fix.

| the program | what happened | now |
| --- | --- | --- |
| called a procedure that failed after its `START TRANSACTION`, or ran a script with `SET autocommit = 0` | The connection went back to the pool. Its next users' writes succeeded, and were rolled back later | A connection is reused only if it ran nothing but statements on rows |
| ran `SET SESSION TRANSACTION` or `USE` | Later transactions read without locks, or in another database | the same |
| got a connection before `begin` | Its statements committed by themselves, although the transaction rolled back | refused |
| used a suspended transaction's connection | The work went to that transaction, and not to the thread's | refused |
| committed a suspended transaction | What `beforeCompletion` flushed went to the thread's other transaction, or committed by itself | It joins the committing transaction |

JDBC has no way to reset a session, and a reset by each database's own SQL would cost every transaction a round trip. So the pool looks at a statement's first word, where a wrong guess costs only a new connection.
It does not see a setting that a function changes, or a procedure within a transaction.

Other managers enlist an early connection at its first statement. We refuse it, because a transaction could then have two connections to one database, which would wait for each other's rows.

## What held
For 200 s, two JVMs billed eight accounts under 30 random faults: pauses of up to 11 s and kills of a JVM, a daemon or MariaDB, killed connections, and a second JVM that took the name of a paused one.
Every acknowledged commit was in both MariaDB and the store, no abort was in either, and no committed reader saw a mix.
