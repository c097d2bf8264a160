---
state: fixed
---
# A crash of PostgreSQL could lose the restore point of a finished backup

Found by the audit's `backups_with_postgres`.

## How it showed
A database was killed soon after `amalgam backup` had succeeded. Its recovery to that cut later ended without reaching the point.

## The cause
`pg_create_restore_point` does not flush its record.

## The fix
The statement takes a transaction id, so that its commit flushes. It waits for no standby, since the detector uses the same connection.

## What it costs
The service's commits wait for one more fsync at each cut.

## Tests
`a_restore_point_is_on_disk_when_the_backup_ends`.
