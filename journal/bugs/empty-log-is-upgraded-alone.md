# A host with an empty disk makes a new log before the rest of the fleet is upgraded

Found by an independent check. Open.

## How it showed
Among hosts of a release before 0.2.0, it made a log that the earlier binary refuses. Deleting that log again mends it, and nothing is lost.

## The cause
Only a log of an old format makes a daemon wait.

## What was tried
We looked at letting an empty log wait too. But the map of a fleet that 0.2.0 made does not say its version either. Every empty disk would then wait for all hosts, also in a disaster where none can open without it. It was not built.

## Tests
`a_host_with_an_empty_disk_writes_nothing_until_the_fleet_follows` is expected to fail.
