---
state: fixed
---
# After a server's restart, its redo could fill a small disk again

New.
Found by the independent check of [another fix](redo-filled-the-disk.md).

## How it showed
In a test, a server whose data took a quarter of the disks' room restarted. Its redo then filled them, and its next checkpoint never ended.

## The cause
[Room is kept for a checkpoint](redo-filled-the-disk.md) only if the last one was small enough. After a restart all that was kept with it passed for the checkpoint, also the redo that was written meanwhile.

## The fix
What the server says is live counts if it is less, and fits on the disk. Both stores say so with each reply. A server that does not is [still judged by what it kept](no-room-for-a-checkpoint.md).

## Tests
`redo_leaves_that_room_after_a_restart_too`. It shares the staging of `redo_leaves_room_on_a_small_disk_for_the_next_checkpoint`, which moved unchanged into functions.

## An independent check
By reading, the rule stayed off if what is live no longer fitted when the server first said so. Its redo then [filled the disks](large-server-filled-the-disk.md), which a test showed for a large server and is fixed.
