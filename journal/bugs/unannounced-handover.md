---
state: fixed
id: H21
---
# A ward that was lost just as it replaced a dead guardian left its transactions undecided

H21.
Found by the independent reviews of `7223469`.

## How it showed
A ward died between committing the move of a dead guardian's seat and announcing it. Three of the new four replicas ran, and decided nothing until the ward or the dead guardian was back.

## The cause
The two guardians that stayed could not tell this from a handover that the ward had not stored yet, in which they were two of four.

## The fix
A leader stores a handover before it sends it. A follower that misses its leader tells the others that it holds one, and one that lacks it copies it. Followers that hold it in its own term, and with the leader make a majority, know that it is committed.
Every later leader needs the vote of one of them. They count only if they took it before they knew of any restart, and [then also after one](daemon-restart-in-an-unannounced-handover.md).

## What it costs
A move waits for two fsyncs in a row where they were side by side. The peers' protocol has one more message.

## Tests
`a_handover_that_was_never_announced_delays_no_decision`, `a_handover_that_only_one_of_those_who_stay_has_stored_is_completed_too` and `a_handover_leaves_its_leader_only_once_it_is_durable_there`.
`a_roster_that_only_a_lost_ward_knows_counts_once_anybody_else_has_heard_of_it` demanded the wait. It now loses the new message, and demands the same.

## An independent check
The rule now has a model, `completion`, with three to five replicas and bad disks in turn. The code departed from it where [the leader gives up its own seat](leaving-leader-was-counted.md), which split a group of five and is fixed.
The changed story is as strict, by reading.
