---
state: open
kind: hang
---
# A Java wait that may close a cycle aborts as `conflict`, even if it closes none, when its database does not say who holds its lock or after a plain `suspend`

Known from reading the code, and reproduced by its tests. The hang is gone, but not the wrong reason.

**How it shows.** The wait is for a table's metadata lock, or for a read lock beside a monitor and a long transaction. The members used to abort as `timeout`. No answer is wrong.

**Cause.** With its default settings, MariaDB does not say who holds a metadata lock. And InnoDB renews its view of row locks only after 100 ms without a reader, so a monitor can freeze that view. Its status report is never stale, but names no holder.

**What is now seen.**

| wait | how | test |
| --- | --- | --- |
| a plain `GET_LOCK('name', ..)` | `IS_USED_LOCK` names the holder | `cycleThroughUserLockIsBroken` |
| other metadata locks | `performance_schema.metadata_locks`, where it is on | `cycleThroughAlterTableIsBrokenIfTheServerShowsMetadataLocks` |
| a changed row, beside a monitor | the report shows the row, which names its last writer | `cycleThroughChangedRowIsBrokenBesideMonitor` |
| any other row, beside a monitor | if only one transaction with row locks is as old as the wait | `cycleThroughReadLockIsBrokenBesideMonitor` |

**Why the rest cannot be called a deadlock.** Let A and B each have called a procedure, and let A then wait in a store for C, which waits in MariaDB. If A's call took the lock that C wants, there is a cycle. If B's did, there is none, and nobody may be a victim. The process list and the report are the same in both.

**How it ends.** After 1.5 s, the pool reports the wait as [a guess](java-suspension-is-not-reported.md), for every branch that could hold the lock. If the detector finds a cycle through that, the waiter aborts as `conflict`. A short `lock_wait_timeout` would abort every waiter.

**Cost.** C also aborts in the second history, which has no cycle. Both the wrong reason and that abort also remain of a wait for a transaction that JTA's plain `suspend` has set aside.

Two waits for rows end in the same way: [one of several outside readers in MariaDB, and a writer that shares its row in PostgreSQL](java-pool-misses-rare-waits.md).

**What was weighed, and not built.**

| way | why not |
| --- | --- |
| Refuse a pool that cannot read `metadata_locks` | MariaDB has that off by default, and turning it on takes a restart. So nearly every program of 0.4.0 would stop, to spare an abort that `transact` retries. The abort names `performance_schema` instead |
| Have each branch probe whether it holds the table's lock | The probe must run in the program's session, where it overwrites `ROW_COUNT()` and the warnings, and drains a streamed result. That trades a wrong reason for a wrong answer |
| Keep our own table of the tables that each statement names | A view, trigger or foreign key takes locks that no text names, and a rollback to a savepoint may free some. It would still be a guess |
| Rule out all other sessions | An idle session may hold the lock by `LOCK TABLES` or `HANDLER`, so this proves something only on a server that nobody else uses |

**Tests.** The two that are expected to fail in `UnseenWaitTest`. `expectedToFailCycleThroughAlterTableIsCalledDeadlock` demands `conflict` until there is a way to prove more. Also `cycleThroughReadLockEndsBesideMonitorAndLongTransaction` and `queueBehindAlterTableAbortsNobody`.
