---
state: fixed
---
# No backup could be taken while one host's log had a full disk

Found by an independent check.

## The cause
The host could not log the cut, and its guardians stand in only once it has stopped.

## The fix
Such a log stands still, so the host pins its ledger as it is. A majority confirms that it still leads, in place of committing the record.

## What was tried
At first the command only named the disk. Room kept for the record would run out after some cuts.

## What it costs
Nothing.

## Tests
`a_backup_is_taken_beside_a_full_disk`.
