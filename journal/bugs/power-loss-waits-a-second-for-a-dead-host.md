---
state: open
kind: delay
---
# After a power loss that leaves a host down, its groups open 850 ms later than they once did

Found by a reading of the tests that had changed.

## How it showed
Two limits of tests grew by 850 ms: from 500 to 1,350 for a group to open, and from 1,000 to 1,850 for all hosts. Nothing is lost, and the 5 s are kept.

## The cause
Five rebooted replicas wait a second for the sixth, where they once waited 150 ms. If three of their disks are old, [it may have the last copy of a commit](three-bad-disks-across-reboots.md#with-six-replicas).

## Why it stays for now
Until the sixth speaks, the five see the same whether it is dead and their disks are true, or it is a second late and three of them are old. So the former limits and `three_old_disks_lose_no_commit_although_its_fourth_copy_is_a_second_late` cannot both hold, and data comes before time.
They could where the operator has ruled restored disks out, or where something else shows that a disk is true.

## Tests
`six_replicas_open_half_a_second_after_a_power_loss_with_any_host_down` and `all_open_a_second_after_a_power_loss_that_leaves_a_host_dead` have the former limits, and are expected to fail. The same cases must pass with the later limits.
