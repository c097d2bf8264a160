---
state: open
kind: delay
---
# No backup can be taken while a running host is out of reach, or an added host's guardian is down

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A cut needs every host that may still commit. See [backups](../../docs/backups.md) and [an earlier fix](added-host-stops-all-backups.md).

## Tests
None yet.
