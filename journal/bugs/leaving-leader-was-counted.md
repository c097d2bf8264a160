---
state: fixed
---
# Followers completed a handover on the strength of a copy that its leader had lost

New.
Found by the independent check of [another fix](unannounced-handover.md).

## How it showed
With five replicas, a guardian that led gave up its own seat, and lost its disk when one follower had the handover. It was rebuilt without it. Two followers then began the next epoch, while the three others went on in the old one. A story in memory showed it.

## The cause
It came with [the completion by followers](unannounced-handover.md). They count the leader's copy unless a member has restarted, and they tell that from the incarnations in the next roster, which leaves out the leaver.

## The fix
A leader that leaves names its own incarnation in the handover, and the followers check that too.

## What it costs
An optional field in rosters.

## Tests
`followers_do_not_count_the_copy_of_a_leader_that_was_leaving_and_has_lost_its_disk`. The model `completion` finds the same counter-example without its rule `SameLeader`.

## An independent check
Its story fails once the followers ignore the leaver's incarnation. Beyond that it was checked only by reading, which found nothing.
