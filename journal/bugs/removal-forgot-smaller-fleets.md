---
state: fixed
---
# `fleet remove` succeeded although the removed key and the hosts that were down had been most of the fleet

New.
Found by the independent check of [another fix](deaf-with-old-rosters.md).

## How it showed
Three of seven hosts were down, two more were added, and one of the seven was removed. The command succeeded. By the map that the three remembered, they and the removed key were [a majority of the fleet](deaf-with-old-rosters.md),
so they could have believed it. None of the four guarded anybody, so they were no majority of a group.

## The cause
The command counted the fleet only as it was now.

## The fix
It counts the fleet at every size that it has had since the removed host was in it.

## What it costs
In that case `remove` does its work and then fails, until some of those hosts are back or are removed too.

## Tests
`a_removal_minds_the_majority_of_a_fleet_that_has_grown_since`. It shows the command's answer, and forges no message.

## An independent check
The test fails if only the present size is counted. By reading, hosts that were removed since only make an old map's majority larger, so no size is missed. The keys of several removed hosts are [another matter](several-removed-keys.md).
