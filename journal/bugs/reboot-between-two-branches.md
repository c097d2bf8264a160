---
state: open
kind: stall
---
# With six replicas, a VM rollback beside a reboot can stall the group

Found by the simulator, in 2 of 9,000 seeds with a rollback. It is the price of [a rule that prevents a loss](../replicas-by-counting.md#forks).

## How it showed
A ward sends entries to two guardians, is rolled back, and sends other entries to two more. The fifth guardian has neither, and reboots. The group then decides nothing although all its hosts run.
`status` says why, and `amalgam fleet vouch --no-disk-was-restored` ends the wait.

## The cause
The fifth guardian cannot tell its disk from a backup. If it was restored, it may have helped to commit either branch, and to take the other would lose those commits.

## The fix
None is safe: the six replicas hold the same bits in all three histories.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`six_replicas_open_by_themselves_beside_a_rollback_and_an_old_disk` is expected to fail.
`a_rebooted_guardian_between_two_equal_branches_waits_for_the_operator` demands the wait, its report and its end.
The simulator excuses the wait only if it has itself seen two entries sent for one place, and no three other guardians lie on one branch. Its operator then gives that word, and `amalgam sim` says in how many seeds.
