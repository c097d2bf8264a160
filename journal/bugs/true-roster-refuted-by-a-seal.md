---
state: fixed
---
# A move that raced with a seal was taken for a forgery, and the log's replicas were set aside

New.
Found by the independent check of [another fix](several-removed-keys.md).

## How it showed
`remove`, `replace` or `rotate` did not reach a group's leader, which completed a move before gossip brought it the decree. The seal then refuted the true roster, and the replicas that had entered its epoch were set aside. A story in memory showed it.

## The cause
It came with [the seals](several-removed-keys.md). They assumed that a later roster is found committed by a host which has the decree. But the members that had answered the operator only had to store the handover, and any other could count their copies.

## The fix
A replica that holds a handover says in each message how many shut-outs it knows of, and a host that knows fewer does not listen. Every majority includes a member that has answered, so whoever finds the handover committed has the decree.

## What it costs
An optional field. A move that meets a shut-out waits until that has reached its members.

## Tests
`a_move_that_races_with_a_seal_is_not_taken_for_a_forgery`, with the leader among those that were reached and not. The simulator still makes no seals.

## An independent check
Its story fails once the rule is taken out. Beyond that it was checked only by reading, which found nothing.
