---
state: fixed
---
# A backup whose disk was full never deleted its expired cuts

Found by an independent check.

## How it showed
Each later cut failed.

## The cause
It pruned only after a cut had succeeded.

## The fix
It also prunes when a cut fails for lack of room, and tries again. It does not prune before every cut: during a long outage, that would delete all cuts but one.

## What it costs
Nothing.

## Tests
`a_backup_whose_disk_is_full_deletes_its_expired_cuts_and_goes_on`.
