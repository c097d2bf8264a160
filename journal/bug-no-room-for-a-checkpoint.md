# A checkpoint that does not fit on the disks is never given up

H3. Open.

## How it showed
If large servers on several hosts that share guardians begin checkpoints at once, those may stop half written, and the servers' writes are then refused until the disks have more room.
A server that does not wait for its forces can still fill the disks, and their hosts then refuse all work. So can one that waits, if its records are large or it shares small disks with other writers. Nothing is lost.

## The cause
The old records are live until the new checkpoint is complete, and a log takes its records in order. A ward does not know what other wards have begun.
The room is reckoned by the bytes of the records, but large ones leave a part of each segment unused, and the five segments that are set aside do not cover that beside the spares.

## The fix
[Redo leaves room](bug-redo-filled-the-disk.md) for a checkpoint where that is possible, and otherwise [is refused in time](bug-large-server-filled-the-disk.md). A checkpoint that does not fit [stops only its server](bug-checkpoint-stalled-its-hosts.md),
and [a small guardian catches up](bug-full-guardian-never-heard-the-tail.md). Limits in `limits.log_mib` that add up to less than the smallest disk avoid the rest.

Left to try: wards that tell their guardians what their checkpoints still need, and giving up a checkpoint. That needs the server's word that its forced chunks may go, and a record that drops them.

## Tests
`a_checkpoint_that_does_not_fit_beside_the_last_one_stalls_nobody` is expected to fail. Its ward writes all of a checkpoint before one force.
So is `a_checkpoint_whose_records_leave_much_of_each_segment_unused_stops_only_its_server_too`.
On real processes, the audit's three scenarios `small_disk*` [meet it in about half of their runs](promise-checks.md).
