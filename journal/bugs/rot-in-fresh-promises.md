---
state: fixed
---
# Damage to the promises that three disks had just made stalled their group

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
If three hosts of a group stopped within a second of an election or a restart, and each had damage in the very frame that recorded it, the group waited for the last resort.
Within a second of a change of members, any damage before that change made a host give up its whole log.

## The cause
A [salvaged](rot-after-the-last-save.md) replica can fetch entries from the others, but not what it had promised. And it could not tell of which epoch its last snapshot was.

## The fix
New promises are written twice in one force, and a third time once the log has come to another page. A replica that enters an epoch writes a snapshot in the same force.
The last page has [a mirror](last-page-of-three-logs.md).

## What it costs
Two more frames of about 130 bytes for each new promise, and a snapshot for each epoch. None takes a force of its own.

## Tests
`rotten_bits_in_the_latest_promises_of_three_hosts_stall_nobody`, `a_lost_sector_with_the_latest_promises_of_three_hosts_stalls_nobody` and `damage_just_before_a_change_of_members_loses_nothing`.

## An independent check
By reading only: the repeats cover one bad frame or page. They repeat the promises, but not what the frame that enters an epoch does to the index. If just that frame rots after a last resort,
a readback would keep [records that were given up](given-up-records-came-back.md). [It did](last-resort-forgot-what-it-gave-up.md), which is fixed.
