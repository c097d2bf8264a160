# A move lets a sound replica go although its newcomer has lost its copy

New. Open.

## How it showed
A newcomer loses its disk between drawing level and taking its seat. If the group also has a dead member, or only three replicas, one more lost disk then stalls it until that member is back or the last resort is taken. Without the move it would have recovered by itself.

## The cause
The leaver drops its replica as soon as the handover is committed. The group is left with two lost disks and a dead host, which [waits in any epoch](../docs/fault-model.md#with-four-replicas).

## The fix
None was built. The leaver could keep its copy until the newcomer has caught up, but that copy lacks whatever the new epoch commits, so it could vouch only while a majority is sure that nothing has been. The window is the seconds in which the newcomer is rebuilt.

## Tests
`a_move_to_a_newcomer_that_loses_its_copy_costs_no_more_than_that_disk` is expected to fail.
