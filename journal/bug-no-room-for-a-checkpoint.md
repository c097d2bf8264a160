# A checkpoint that does not fit on the disks stalls their groups

H3. Open.

## How it showed
If a server's data takes more than about two fifths of what its disk has room for, its next checkpoint may not fit. The host then refuses all work, as do its guardians if their disks are as small, until the disks are made larger. Nothing is lost.
Several large servers that checkpoint at once can do the same. So can a smaller one after a restart, if it does not say how much is live.

## The cause
The old records are live until the new checkpoint is complete, and a log takes its records in order. A host knows only its own disk, and reckons for one server at a time.

## The fix
[Redo now leaves room](bug-redo-filled-the-disk.md) for a checkpoint of the last one's size, where that is possible. Limits in `limits.log_mib` that add up to less than the smallest disk avoid the rest.
Left to try: one budget for all servers of the groups that share a disk, and giving up a checkpoint that does not fit.

## Tests
`a_checkpoint_that_does_not_fit_beside_the_last_one_stalls_nobody` is expected to fail.
