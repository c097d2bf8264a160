---
state: fixed
---
# A rotation on the small side of a cut had the true replicas of a log set aside

New.
Found by an independent tester of the operator's tools, on real processes.

## How it showed
Two hosts and a second operator were cut off. The rest reopened a log, moved one of its guardians and confirmed commits. The second operator ran `fleet rotate`.
When the cut healed, all four replicas of that log were set aside as forged, and its host's data was out of reach. No disk was bad, and every word was true.

## The cause
It came with [the seals](several-removed-keys.md). They took half of a group for proof that it had no later epoch, since half meets every majority. But a reopening ends an epoch with the other half.

## The fix
A reopening's claim is with most hosts before it begins. So nothing is sealed unless most hosts answer, and a group is left out if it has a claim of which no survivor answers in that epoch.
If the claim comes later, its operator meets the shut-out and passes it on, so the new rosters say that they knew of it.

## What it costs
While half of the fleet is out of reach, `remove`, `replace` and `rotate` seal nothing, and say so. Until a later `rotate`, several old keys together can then still have a forged roster spread.

## Tests
`half_of_a_group_is_not_sealed_while_most_of_the_fleet_is_out_of_reach` and `nor_if_its_other_half_was_being_reopened`. Both fail without the fix. The tester's case now keeps every commit.

## An independent check
On real processes the first case keeps every commit. But the two majorities can be made to miss each other. Ten hosts were cut into four and six, and the six reopened a log and moved a guardian.
Two of them then died, and the second operator replaced both on the small side and rotated. Six hosts answered, none had the claim, and the log was set aside as forged, in three runs of three. With the rotation after the cut had healed, nothing was lost.
That is [fixed](seal-counted-a-replacement.md) too.
