---
state: fixed
---
# `fleet remove` succeeded although one removed key could still deceive a host that was down

New.
Found by the independent check of [another fix](removed-key-at-a-start.md).

## How it showed
With three replicas, a host was down while its guardian was drained and then removed. The command succeeded. By the roster that the sleeper remembered, it and the removed key were a majority, which is all that [it asks for](removed-key-at-a-start.md). With four replicas it takes two sleepers.

## The cause
The command looked at the rosters as they were when it began. After a drain, or on a second run, the removed host was in none of them.

## The fix
It fails while the removed host and those that do not answer could have been a majority of any group in any epoch, or are most of the fleet. A group's first and latest rosters are known. If there were more, any host that is fit for a seat may have had one, and it counts failure domains.

## What it costs
In a fleet whose groups have changed more than once, `remove` does its work and then fails while hosts in two other failure domains are down, or in one with two or three replicas. Of three dead hosts, the first removal therefore has to be run again after the others.

## Tests
`nor_while_a_majority_of_an_earlier_roster_has_not`.

## An independent check
Its test passed again, and reading found no earlier roster that it misses. It did miss [earlier sizes of the fleet](removal-forgot-smaller-fleets.md), as a test showed.
