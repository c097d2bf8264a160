# A Java cycle lasts until a deadline if MariaDB does not say who holds its lock: a table's metadata lock by default, or a read lock beside a monitor and a long transaction

Known from reading the code, and reproduced by its tests. Open.

**How it shows.** The members abort as `timeout`, and not as `deadlock` within 3 s. No answer is wrong.

**Cause.** With its default settings, MariaDB does not say who holds a metadata lock. And InnoDB renews its view of row locks only after 100 ms without a reader, so a monitor can freeze that view. Its status report is never stale, but names no holder.

**What is now seen.**

| wait | how | test |
| --- | --- | --- |
| a plain `GET_LOCK('name', ..)` | `IS_USED_LOCK` names the holder | `cycleThroughUserLockIsBroken` |
| other metadata locks | `performance_schema.metadata_locks`, where it is on | `cycleThroughAlterTableIsBrokenIfTheServerShowsMetadataLocks` |
| a changed row, beside a monitor | the report shows the row, which names its last writer | `cycleThroughChangedRowIsBrokenBesideMonitor` |
| any other row, beside a monitor | if only one transaction with row locks is as old as the wait | `cycleThroughReadLockIsBrokenBesideMonitor` |

**Why the rest is left.** Let A and B each have called a procedure, and let A then wait in a store for C, which waits in MariaDB. If A's call took the lock that C wants, there is a cycle. If B's did, there is none, and nobody may be a victim. The process list and the report are the same in both.
A short `lock_wait_timeout` would abort transactions merely for waiting.

**Test,** which is expected to fail: `expectedToFailCycleThroughAlterTableIsBroken`. One with a monitor would pass whenever that is 100 ms late.
