---
state: fixed
---
# A new cut reused a damaged file

Found by an independent reading.

## How it showed
`backup` succeeded, and the cut could not be restored. A series without restore points also pruned its last whole cut.

## The cause
Only the sizes of old files were checked.

## The fix
Each is read and checked, and copied again if it fails. `--keep` spares the last whole cut, and each cut that is not whole prints an error.

Two services on one PostgreSQL server need a recovered copy of that server each, which the manual now says. That was not run.

## What it costs
Each cut reads and hashes as much of the backup's disk as it holds.

## Tests
`a_new_cut_reuses_no_piece_that_is_damaged` and `a_retire_that_only_counts_hides_no_missing_restore_point_and_the_last_whole_cut_stays`.
