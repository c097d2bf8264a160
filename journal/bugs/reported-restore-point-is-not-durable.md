---
state: fixed
---
# `backup` reports a PostgreSQL restore point that a crash of the database then erases

Found by an independent check.

**Kind:** other: a confirmed cut cannot be restored for its database. It takes an ordinary fault, in a short window.

**Promise:** a database can be recovered to a cut's restore point once that WAL is archived. If no point could be made, the command says so and exits with 1.

**Steps:** `amalgam backup` exits with 0, and names the point. PostgreSQL crashes at once, with no loss on its disk, and runs on. All its WAL is archived. Recovery from the base backup to that name fails with "recovery ended before configured recovery target was reached".

**Repeated:** 2 of 4 runs with PostgreSQL's default `wal_writer_delay`, and 3 of 3 with 10 s, as in the script. With the default, a crash two seconds later did no harm in 3 runs. **Control:** without the crash, recovery stops at the point.

**Cause:** `pg_create_restore_point` does not flush its record, and the statement commits without an id, so nothing waits for the WAL. `RestorePoints::make` (`crates/postgres/src/restore_points.rs`) reports success at once. It could force the WAL past the point before it answers, after it has let commits go on.

**Fix:** It is [the same fault that the audit found](restore-point-lost-in-a-crash.md).

**Test:** `a_restore_point_is_on_disk_when_the_backup_ends`.
