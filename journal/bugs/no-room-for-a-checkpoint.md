---
state: fixed
id: H3
---
# A checkpoint that does not fit on the disks is never given up

H3.
Found while H3, which an independent review had reported, was being fixed and checked.

## How it showed
If large servers on several hosts that share guardians begin checkpoints at once, those may stop half written, and the servers' writes are then refused until the disks have more room.
A server can still fill the disks, and their hosts then refuse all work, if it shares small disks with other writers, or restarts again and again. Nothing is lost.

## The cause
The old records are live until the new checkpoint is complete, and a log takes its records in order. A ward does not know what other wards have begun.

## The fix
[Redo leaves room](redo-filled-the-disk.md) for a checkpoint where that is possible, and otherwise [is refused in time](large-server-filled-the-disk.md). A checkpoint that does not fit [stops only its server](checkpoint-stalled-its-hosts.md),
and [a small guardian catches up](full-guardian-never-heard-the-tail.md). Limits in `limits.log_mib` that add up to less than the smallest disk avoid the rest.

A server that waits for no force used to fill the disks by itself. The daemon now keeps its next record, and reads no more from it, while that does not fit beside those on their way. It is then not heard at all until there is room. If it hangs up meanwhile, those records are dropped.

Last, a checkpoint's room is [booked, and made into files](../reserving-space.md), on its host and on a majority, before its server is asked. So it fits, or is not begun.
And a disk that takes no entries is cleaned however little garbage it seems to have. The test below stalled with room for both checkpoints, because under one segment of garbage was in the way.

A server that has not said its size cannot book. It is not asked for a large checkpoint while under two segments of room are left, so restarts no longer fill the disks. [The rest of that case is open](checkpoint-of-unknown-size-is-not-booked.md).

## Tests
`a_server_that_waits_for_no_force_cannot_fill_the_disk`, and `a_checkpoint_that_does_not_fit_beside_the_last_one_stalls_nobody`, which was expected to fail.
For bookings: `two_hosts_that_share_disks_take_turns_at_checkpoints_that_do_not_fit_together`, `a_checkpoint_that_has_been_asked_for_fits_although_others_then_fill_the_disks` and their neighbours.
On real processes, the audit's `small_disks_on_all_guardians` still left a store refused for good, beside bookings. A store may grow to seven sixteenths of the room, and from that very size on it counted as too large for any checkpoint, so its redo took the rest.
That now begins at a half: `a_server_that_has_grown_as_far_as_it_may_can_still_write_a_checkpoint`.
Each refused write of such a store then brought on a checkpoint that freed nothing, and the moving room kept it from failing over. It is now asked only if it has garbage.
[Three causes of hosts that stayed full at rest](small-disks-stayed-full-at-rest.md) are fixed.
