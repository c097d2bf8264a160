---
state: fixed
---
# A host that copied other logs onto a slow disk kept its own decisions waiting

New.
Found by the simulator.

## How it showed
In seed 5013384 of the simulator a host was the newcomer of two busy groups, and took a snapshot of each four times a second. Its disk never worked off the backlog, so
it proposed none of its own records, and a transaction that was born there stayed undecided for over 5 s.

## The cause
Fetching and cleaning wait for the disk, and appends are shed when it is far behind. A pull was the one writer that did neither.

## The fix
A newcomer starts no pull while its disk is overloaded.

## Tests
`a_newcomer_copies_nothing_more_onto_a_disk_that_is_far_behind`. The seed now decides in time. It still fails later, because its moves are still copying when the 14 s for coming to rest are over; its disks write about 100 kB a second.

## An independent check
It wrote that story, and saw it fail without the fix. The seed was not run again.
