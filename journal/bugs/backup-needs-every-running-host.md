---
state: open
kind: delay
---
# No backup can be taken while a running host is out of reach, or an added host's guardian is down

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A cut needs every host that may still commit. See [backups](../../docs/backups.md) and [an earlier fix](added-host-stops-all-backups.md).

## Tests
`a_backup_gets_a_cut_although_it_cannot_reach_a_running_host` is expected to fail. It gives the hosts the command's orders for 10 s, and no guardian supplies the missing log. With that host dead, it gets its cut.
The added host has no test, since that rule is in the command and not in the core.
