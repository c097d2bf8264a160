---
state: fixed
---
# A reverted ward could stay closed for good, although every host ran

New.
Found by the simulator's [reverts of whole machines](../reverts-in-the-simulator.md), in five seeds of 5,000.

## How it showed
A ward wrote entries in both histories, so its log had two branches, and neither had a commit. Nothing was lost, but the host never opened again.

- **With four replicas,** it passed the gate on one branch, and two guardians then held the other. If theirs was longer, they refused it their votes, and it pulled their log every 15 ms without taking it. If theirs was shorter, it did not count their votes.
- **With five,** two guardians held each branch. The gate wants three that agree, so the ward changed branch every 5 ms.
- **With four again,** two guardians held one branch at different lengths, and the third held as much of the other. The ward kept copying the shorter of the two, for which the longer cannot vouch.

## The cause
A ward changed branch only at the gate. And it treated every other branch as one that might hold a commit, even when the count of guardians ruled that out.

## The fix
The ward counts the guardians on each side. A branch has no commit if the other is held by so many that no quorum is left: two guardians with four or five replicas, three with six.
If that rules out its own branch, a ward that is past the gate stops as set back, and chooses again at the gate. If it rules out the other and that is no longer, the ward keeps its own, and counts the votes of the other's holders.

At the gate it copies the longest log of the other branch, and not the first.

Restarting on every longer fork would be simpler. But one guardian on a longer, lost branch could then keep restarting a ward that was about to be elected (reasoned).

The first version of the fix counted only after a pull, and so missed the shorter branch. One seed of 1,500 showed that.

## What it costs
Nothing unless a log has forked.

## Tests
`a_ward_that_has_passed_the_gate_changes_to_the_branch_of_two_guardians` and `a_ward_of_five_replicas_opens_again_when_each_history_has_reached_two_guardians`. Each fails with its planted bug, `ward-stays-on-a-lost-branch` and `even-split-stalls`.
`a_ward_at_the_gate_takes_the_longest_copy_of_the_branch_that_two_guardians_have` covers the third case.
