---
state: open
kind: stall
---
# With four replicas, a power loss that leaves one down stalls the other three

Found in the course of the other fixes. By whom was not recorded.

## How it showed
If two machines of a group reboot at once while a third is down, as after a site's power loss, that group decides nothing although a majority runs. `status`, the log and an alert name the missing host, and the wait ends
when it is back, or with `amalgam fleet vouch --no-disk-was-restored`.

With three replicas, one reboot beside a dead host is enough. A host that is moved to a new machine waits for a dead guardian too, and two lost disks beside a reboot wait for the operator.
Two reboots, or one beside a dead guardian, also wait while half of the fleet is out of reach, [since the group may have moved on](restored-host-revives-an-ended-epoch.md).

## The cause
It is the price of [surviving two old disks](two-old-disks.md). No protocol has both. Take replicas A, B, C and D, and two histories.

1. The power fails. A, B and D come back, and C does not.
2. A and B are backed up as they are in the first history. A commit reaches A, B and C, but not D. The power fails. A and B are restored, and come back with D.

A, B and D hold the same bits in both, and get the same messages. If they go on in the first, they lose a confirmed commit in the second. The commit cannot wait for D either, since D may be dead.

## The fix
There is none that keeps the data. The marker confines the wait to reboots. A site that never restores a disk can set `disks_are_never_restored`. [Six replicas](../replicas-by-counting.md) go on without one silent host, since
a commit is then on four. So this bounds only smaller groups.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`a_majority_that_is_back_from_a_power_loss_decides_without_an_operator` is expected to fail. `a_fleet_that_lost_power_waits_for_a_host_that_stays_down_or_for_the_operator` and
`a_power_loss_that_leaves_a_host_down_waits_and_says_so_until_the_operator_vouches` demand the wait, its report and its end.
The audit's `last_pages_are_lost_with_no_operator` is expected to miss its floor of commits, since this wait takes 6 s of its 15.

## An independent check
By reading, the proof holds for four replicas and for three. The second history needs backups that equal the disks after the power loss, which any pair of snapshots taken together does.
The operator's word left out disks that lose synced writes, which a power loss makes old although nobody restored them; the help and the runbook now name those.
