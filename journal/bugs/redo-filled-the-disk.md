---
state: fixed
id: H3
---
# Redo took the room on the disks that the next checkpoint needed

H3.
Found while H3, which an independent review had reported, was being fixed and checked.

## How it showed
A store of 15 MB was overwritten by many transactions at once, on disks of 85 MB. Within seconds all four were full for good. The store's records took 55 MB, and none of that was garbage.

## The cause
A server was asked for a checkpoint only when its records had doubled, whatever the size of the disk. Records become garbage only after that checkpoint, which no longer fitted.

## The fix
The rules that keep room for a checkpoint within `limits.log_mib` now also apply to the room on the host's disk. A server with more than a segment of records is asked early, and its redo is refused as `overload` while the checkpoint would not fit.
[Some cases are left](no-room-for-a-checkpoint.md).

## What it costs
On a disk of less than about four times a server's data there are more checkpoints, and refusals during them.

## Tests
`redo_leaves_room_on_a_small_disk_for_the_next_checkpoint`. The audit's `the_log_fills_its_disks` showed it.

## An independent check
A restart of the server [switched the rule off](restart-forgot-the-checkpoints-size.md), which is fixed. By reading, it refuses nothing on a disk with room for four times the records, except just after others have freed that room: the free space is heard only when a label is written.
