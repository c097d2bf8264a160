---
state: fixed
---
# Three logs of a group that were restored with rsync lost a commit unnoticed

Found by an independent check of [the fix for restored files](restored-files-go-unnoticed.md), on real processes.

## How it showed
Hosts 0 to 2 committed while host 3 was down. `rsync -a --delete` then put their earlier `log/` back, and their markers were deleted. The group opened without the commit, in each of two runs. With `cp -a` it waited.

## The cause
`rsync` leaves `log/cluster` alone, so only the segments' times give it away. But the daemon read those after its recovery, which had just written to the same segments. The only test of that case started no daemon.

## The fix
The daemon reads the times before it writes to the log. If it finds a copy, it first empties `log/identity`, so that a second start finds a copy too.

## What it costs
`rsync` does not touch the log of a host that has not run since the copy was made. If a whole cluster is restored in that way, this log counts as an original, and its groups wait for the operator.

## Tests
`three_logs_of_which_only_the_changed_segments_were_restored_do_not_open_without_the_commit` and `files_that_are_put_back_are_noticed_however_they_were_copied`.
