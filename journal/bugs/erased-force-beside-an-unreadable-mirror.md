---
state: fixed
---
# A disk is old unnoticed if its last writes before a crash read as zeros, and their mirror cannot be read

Found by reading, and then played in a test.

## How it showed
The log's last force was damaged, and the same page of its mirror was unreadable. The start took that for a torn tail.

## The cause
A sound log ended in zeros, and so does one whose last force is erased. Only the mirror told them apart.

## The fix
Each force now ends in a keyed *end mark*, which the next force overwrites. If the mirror cannot be read where the log ends, and the log has no mark there, it counts as damaged and is rebuilt from its group.
Earlier releases take the mark for a torn tail, so the format's version is the same.

We first thought that the only way was to call every such log damaged. One bad page on each of three hosts would then stop a group, which [the mirror](last-page-of-three-logs.md) is there to prevent. With the mark it does not.

## What it costs
Twenty bytes in each write, which reach into a further page once in 200 forces.
A force that is padded to a whole page, as on a slow disk, has no mark, since the next may overtake it. Nor has a log that an earlier release wrote last. Such a log is rebuilt without need if just that page of its mirror is unreadable.

## Tests
`an_erased_last_force_whose_mirror_cannot_be_read_is_noticed` and `a_damaged_last_force_whose_mirror_cannot_be_read_is_no_torn_tail`.
