---
state: fixed
---
# One restored host let the small side of a cut seal, and a new host's log was set aside

New.
Found by an independent tester who attacked [an earlier fix](seal-counted-a-replacement.md), on real processes.

## How it showed
Nine hosts were cut into five and four. The five added a host, which moved a guardian and committed. One of the five was then restored from a backup, and reached the four, where a second operator rotated.
When the cut healed, all replicas of the new host's log were set aside as forged.

## The cause
In a fleet of odd size two majorities may share only one host, and that one had forgotten the bid.

## The fix
For a seal the hosts that answer must outnumber the rest by two. They then share two hosts with any majority, which bears one old disk in the fleet, as the census does.

## What it costs
In a fleet of odd size a seal takes one more host: four of five, or six of nine.

## Tests
`a_majority_of_one_seals_nothing`. The tester's case now keeps every commit.

## An independent check
On real processes, in fleets of three and five. With a majority of one, `replace` went ahead and said that it had sealed nothing, and a later `rotate` succeeded. So in a fleet of three, replacing a dead host now always needs that `rotate`. The case with the restored host was checked only by reading.
