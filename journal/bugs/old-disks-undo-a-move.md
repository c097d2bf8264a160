---
state: bound
---
# Three restored disks among a group's former members lose a commit if no host in reach has heard of the move

Found by an independent check of the manual, and then played in a test.

## How it showed
Three hosts of eight are cut off while guardians move, and a transaction commits. Two present members and a former one are restored from before the moves, and reach only those three hosts.
The log opens with its former members, and serves without the commit. The present group has only two bad disks.

## The cause
An epoch ends on a majority of its members. If three of those forget that, it is [three bad disks](three-bad-disks-across-reboots.md) in the former group. Only other hosts can then know better.

## What is fixed
The log could also open while a host in reach did know better. A group of six asked nobody, and a smaller one went on once most of a dozen hosts had answered.
Now a host whose group has three replicas without a marker names its epoch in its roll call, which asks every host and waits up to 3 s. One that knows a later epoch sends that roster in place of an answer.
That costs a roll call when three of six have rebooted, where it took four.

## Why no fix exists for the rest
Host 0's group is {0, 1, 2, 3}. Hosts 0 to 2 are backed up at time T, and from T on hosts 3 to 5 are off.

| | A: a power loss | B: the loss |
| --- | --- | --- |
| at T | hosts 0 to 2 lose power, and 6 and 7 die | hosts 0 to 2, 6 and 7 run on |
| then | nothing runs | hosts 7 and 6 take the seats of 3 and 2, and a transaction commits. Then 6 and 7 die |
| a day later | hosts 0 to 5 boot | hosts 0 to 2 are restored to T, and 0 to 5 boot |

In both, the six hosts boot at the same time from the same bytes, and hear nobody else. In A no disk is bad, and all four replicas run, so the second promise demands that they decide within 5 s. Whatever they do there they do in B.

Nor does it help to let a move wait until more hosts know of it. Let all eight know, restore hosts 0 to 3, and cut those off: the present group still has two bad disks, and the four cannot tell that from a power loss that the others did not survive.
A group of four already waits in that case, [against the second promise](whole-group-waits-for-the-fleet.md). Every such wait only moves the line, to as many restored hosts as it asks. Only never to move a guardian would close it, and dead guardians would then add up.

## The bound
Bad disks are counted among the past and present replicas of a log, and this takes three. That harmless history has nothing in doubt, so a group could abort all new work in it and still keep the second promise. [A transaction in doubt](three-bad-disks-across-reboots.md#the-argument-with-a-transaction-in-doubt) closes that gap: let its second history also move guardians.

## Tests
`one_host_in_reach_that_knows_of_a_move_keeps_the_former_members_from_serving` passes. `three_old_disks_among_past_and_present_members_undo_a_move_that_nobody_in_reach_knows` plays the bound.

Nor would it help to notice [restored files](three-bad-disks-across-reboots.md#restored-files).
