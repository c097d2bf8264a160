---
state: fixed
---
# A host with an empty disk was never rebuilt, once most of the first hosts had been removed

New.
Found by the independent check of [another fix](removed-key-at-a-start.md).

## How it showed
Three hosts were added to a cluster of four, three of the first were removed, and the fourth lost its disk. It said "rebuilding its log from its guardians" for ever. A replaced host, or one that had been down through all that, would have done the same.

## The cause
[A host believes a new link](removed-key-at-a-start.md) only when a majority of some group has shown it its map. An empty disk knows only the first rosters, of which no majority was left, and the later rosters were among the messages that it held back.

## The fix
A majority of the hosts that are in its map now does as well. The host also asks twice as many groups at each try, where it had asked one, and first those with members that it has heard from. In a large fleet that was cut in two it could otherwise take minutes to come to the one group in reach.

## Tests
`a_host_is_rebuilt_after_most_of_the_first_hosts_were_removed`. The order of asking has no test of its own.

## An independent check
Its test passed again. Another showed that `remove` did not cover the new majority [in a fleet that had grown](removal-forgot-smaller-fleets.md), which is fixed.
