---
state: fixed
---
# Guardians that hold two branches of a log cannot take over without their ward

New.
Found by the simulator, in one of 6,000 seeds with a revert.

## How it showed
A ward was reverted, wrote a second branch to some of its guardians, and was then cut off from all three. Two held one branch, and the third held the other, which was longer.
They elected nobody until the ward was heard again. Meanwhile another host's fence at that group had no answer, so its stores stayed closed. Nothing was lost.

## The cause
No candidate counts a vote from the other branch, and no guardian gave up its branch, since it may hold a commit. Only the ward weighed the branches.

## The fix
A guardian gives its branch up once most guardians have voted from the other, since its own can then have had no quorum.
After two rollbacks the others may leave its branch at different places. So it pulls one log, and counts only those whose ends lie on that, beyond the fork.
It counts only ballots, since a replica that is being rebuilt may hold either branch for a while. Half of the guardians are not enough, or two halves could swap their branches.

## What it costs
Nothing without a fork.

## Tests
`guardians_on_two_branches_take_over_without_their_ward`, which was expected to fail, and `stories/forked_guardians.rs`: four to six replicas, false branches of three lengths, and two rollbacks.
