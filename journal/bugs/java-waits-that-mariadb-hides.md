# A Java cycle through MariaDB's metadata locks, or through its read locks beside a monitor, lasts until a deadline

Known from reading the code, and reproduced by its tests. Open.

**How it shows.** The members abort as `timeout`, and not as `deadlock` within 3 s. No answer is wrong.

**Cause.** With its default settings, MariaDB does not say who holds a metadata lock. And InnoDB renews its view of row locks only after 100 ms without a reader, so a monitor can freeze that view.

**What was done.** Beside a monitor the pool now reads InnoDB's status report, which is never stale. That shows the row that a session waits for, and so the transaction that wrote it last. `cycleThroughChangedRowIsBrokenBesideMonitor` covers this.

**What was rejected.** The report names no holder of a lock on an unchanged row, unless an administrator turns `innodb_status_output_locks` on. Guessing holders from the text of their statements could make a victim of a transaction that is in no cycle. A short `lock_wait_timeout` would abort transactions merely for waiting.

**Left to try.** `performance_schema.metadata_locks`, or the plugin `metadata_lock_info`, where the server has one.

**Tests,** which are expected to fail: `expectedToFailCycleThroughMetadataLockIsBroken`, `expectedToFailCycleThroughReadLockIsBrokenBesideMonitor`.
