---
state: fixed
---
# Redo was refused for a disk that had room again

New.
Found by the simulator.

## How it showed
In a seed, a server's redo was refused as `overload`, since its disk was too small, long after that disk had been freed.

## The cause
The log heard of the free space only when it wrote a label, and an idle one writes none.

## The fix
A host that takes a turn asks again if the last answer is 100 ms old. That writes nothing, and wakes nobody. Room that others take counts as gone only once that has lasted for 3 s.
After a longer shortage, redo can still be refused until the next answer has come.

## Tests
`redo_is_not_refused_for_a_disk_that_has_room_again` and `nor_for_one_that_others_have_filled_for_a_moment`. Seeds 5014222 and 4398046511330 showed it.
