---
state: fixed
---
# A host with an empty disk made a new log before the rest of the fleet was upgraded

Found by an independent check.

## How it showed
Among hosts of a release before 0.2.0, it made a log that the earlier binary refuses.

## The cause
Only a log of an old format made a daemon wait.

## The fix
An empty log waits too, unless the map names a protocol. The wait ends as soon as one peer answers that is not waiting itself, or all peers answer.

## What it costs
In a fleet that 0.2.0 made and that is not finalized, a host with an empty disk takes no orders until it has reached a peer with a log. `fleet upgrade --without` ends that.

## Tests
`a_host_with_an_empty_disk_writes_nothing_until_the_fleet_follows` and `an_empty_disk_waits_for_no_dead_host_of_a_fleet_that_has_yet_to_be_finalized`.
