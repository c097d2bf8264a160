# No backup can be taken while one host's log has a full disk

Found by an independent check. Open.

## How it showed
The command said that the host was silent.

## The cause
The host cannot log the cut, and its guardians stand in only once it has stopped.

## What was tried
The command now names the disk and the way out. Room kept for the record would run out after some cuts. The guardians could stand in only by deposing a host that still answers reads.

## Tests
`a_backup_is_taken_beside_a_full_disk` is expected to fail.
