---
state: fixed
id: H3
---
# One host's checkpoints could fill the disks, and then stalled everybody on them

H3.
Found while H3, which an independent review had reported, was being fixed and checked.

## How it showed
All hosts of a group refused all work if a server began a checkpoint that nobody had reckoned with, if two servers were asked at once, or if the guardians' disks were smaller than the ward's.

## The cause
A host knew only its own disk, reckoned for one server at a time, and took whatever was written outside a transaction.

## The fix
Guardians say how much room they have, and a ward goes by the least of its own and that of a majority. One small guardian so holds nobody back, and [catches up afterwards](full-guardian-never-heard-the-tail.md).
No server is asked for a checkpoint that does not fit beside the rest of those under way.

A server waits for each force of its checkpoint. So the answer is withheld once less than two segments of room are left, unless the checkpoint is small or about to end. It comes when there is room. [Some cases are left](no-room-for-a-checkpoint.md).

## What it costs
`GroupMessage` has one more field, of about 7 bytes in each acknowledgement. A checkpoint that would just have fitted into the last segments of the disk now waits for more room.

## Tests
`a_checkpoint_that_does_not_fit_stops_only_its_server_and_goes_on_once_there_is_room`, `two_servers_are_not_asked_at_once_for_checkpoints_that_do_not_fit_together` and `one_guardian_with_a_small_disk_holds_no_server_back`.

## An independent check
The wait for room [could hold a server for ever](diary-waited-for-its-own-garbage.md), which is fixed. And it comes too late if the records leave much of each segment unused, so [hosts can still stall](no-room-for-a-checkpoint.md).
