---
state: bound
---
# A move goes ahead although the new member has just lost its disk

Found in the course of the other fixes. By whom was not recorded.

## How it showed
A newcomer loses its disk between drawing level and taking its seat. If the group also has a dead member, or only three replicas, one more lost disk then stalls it until that member is back or the last resort is taken. Without the move it would have recovered by itself.

## The cause
The leaver drops its replica as soon as the handover is committed. The group is left with two lost disks and a dead host, which [waits in any epoch](../../docs/guarantees.md#with-four-replicas).

## The fix
It would not help if the leaver kept its copy. The ward and the leaver see the same if the silent member was only cut off from them, and took over together with the other two before those lost their disks. What those three committed, such as a later term that
aborts the ward's transactions, is then only on the silent one. So the group must wait as soon as the newcomer may have voted, and whenever that is, it can lose its disk just afterwards.
The window is the seconds in which the newcomer is rebuilt.

## Tests
`a_move_to_a_newcomer_that_loses_its_copy_costs_no_more_than_that_disk` is expected to fail. Six replicas bear the newcomer's disk beside one more fault, as in any epoch: `a_newcomer_may_lose_its_copy_beside_a_dead_guardian_or_a_lost_disk`.
