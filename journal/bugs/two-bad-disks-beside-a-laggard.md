---
state: open
kind: stall
---
# Two bad disks and a power loss can stall a group of four although all its hosts are back

Found by an independent check.

## How it showed
If two disks of a group are restored or lost, and a third replica has rebooted and lacks the last commits, the group decides nothing until `amalgam fleet vouch --no-disk-was-restored --on` names that host. A guardian that rests is such a laggard, so a power loss is enough.

An independent check met it with one restored and one empty disk. That group had come back by itself at 094eee6.
With three replicas one old disk beside such a laggard is enough, which the audit's `storm_3` meets with seed 21.

## The cause
It is the price of [not opening on three old disks](three-old-disks-in-silence.md). The laggard's disk may be the third, and a later commit may have been on just those three. To lose that in silence was the worse bug, so the fix stays.

## The fix
No rule at the gate can tell. Back the laggard up at the moment of the power loss instead, and let only the replica that is ahead lose power. The other three go on and make a commit. Then the laggard is restored, and the other two go bad as before.
All four disks are the same in both histories, and in the second the commit is gone. To excuse a lag that resting explains, or one that the laggard never acknowledged, would open in that history too, which now waits.
Guardians that never rest would make it rarer, for a fourth fsync in each force.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`an_old_and_an_empty_disk_beside_a_laggard_that_has_rebooted_need_no_operator` is expected to fail. The audit's `former_members_start_empty` met this wait whenever its moves put two bad disks into one group. It now demands that only such a group waits, and vouches for its sound members alone. Its faults and judges are as before.
