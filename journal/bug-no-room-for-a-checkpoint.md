# A checkpoint that does not fit on the disks stalls their groups

H3. Open.

## How it showed
A checkpoint may not fit if several large servers begin one at once, if the guardians' disks are smaller than the ward's, or if a large server does not say how much is live or begins one unasked.
Those hosts then refuse all work until the disks are made larger. Nothing is lost.

## The cause
The old records are live until the new checkpoint is complete, and a log takes its records in order. A host knows only its own disk, and reckons for one server at a time.

## The fix
[Redo leaves room](bug-redo-filled-the-disk.md) for a checkpoint where that is possible, and otherwise [is refused in time](bug-large-server-filled-the-disk.md). Limits in `limits.log_mib` that add up to less than the smallest disk avoid the rest.
Left to try: one budget for all servers of the groups that share a disk, and giving up a checkpoint that does not fit. That needs a record which drops the end of a stream, and a full disk that takes it out of turn.

## Tests
`a_checkpoint_that_does_not_fit_beside_the_last_one_stalls_nobody` is expected to fail.
