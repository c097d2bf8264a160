---
state: bound
id: G5
---
# Three bad disks of four can lose a commit unnoticed

G5.
Found while G5, which an independent review had reported, was being fixed and checked.

## How it showed
If the three disks that hold a commit all go bad at once, two or three of them are backups that start after a reboot, and the fourth replica has seen no commit since the newest of those backups, the group opens without that commit. Another host may still show its part of the transaction.

A run on empty disks between the reboot and the backups makes no difference. At `4923c7d4` it could make the group wait, by a rule that [also gave up true logs](marker-forgot-the-lost-log.md).

## The cause
The commit is gone with its three copies, so the group could only refuse to open. Take the newest backup, and say that the fourth has heard nothing since. Now let that machine lose power at the moment of the backup instead, and let the others be as they are.
Every replica sees the same in both histories. In the second no commit was lost. If all three backups are of one time it is a plain power loss, after which the second promise demands that the group opens by itself.

## The fix
Only asking an operator after every power loss would cover that. [The cases with markers or two empty disks](three-bad-disks.md) are fixed, and so is [a fourth replica that is ahead of all three](three-old-disks-in-silence.md).
So is [a fourth that has met later runs of those hosts](old-disks-that-lack-a-run.md), also [across further reboots and on other machines](reboots-hid-a-missing-run.md), but for a loop of crashes on both sides of the backup.
In what is left the fourth knows of no commit and no run that the three lack, so no fix is possible.

Two backups may also be older than the third, which shows one bad disk. The proof holds there too. Let all four lose power while one guardian rests, and restore one other disk: two replicas are behind, and nothing is lost.
Or back up that guardian and the third host at that moment, let them make a commit with the first while the fourth is down, and restore all three. The four disks are the same. The first history has one bad disk and all hosts in reach,
so to wait would break the second promise after any power loss that costs a disk. It was tried: that history and seven other stories, in which a group now comes back by itself with every commit, then needed an operator.

## With six replicas
A commit has a fourth copy, and is lost only if that host is silent too. The others waited 150 ms for it, and now wait a second. Each power loss that leaves a host down costs that second, and so a host waits a second longer for a dead host's guardians to compare logs.
With 1.5 s, simulated work resumed 3.4 s after a blackout, which leaves loaded machines too little of the 5 s. No wait can close the gap, since a dead host is silent for ever.
`three_old_disks_lose_no_commit_although_its_fourth_copy_is_a_second_late` plays it.

## The two histories
The group is {0, 1, 2, 3}, and all four logs are equal at time T.

| | A: a power loss | B: the loss |
| --- | --- | --- |
| at T | all four lose power | host 3 loses power, and the disks of 0 to 2 are copied |
| then | nothing runs | hosts 0 to 2 commit a transaction that calls no other host, and lose power |
| an hour later | all four boot | the copies are put back, and all four boot |

Every disk, memory and clock in the whole fleet is then the same in both, so there is nobody to wait for. In A nothing is bad and all replicas run, so the second promise demands that they decide without an operator.
With six replicas, hosts 4 and 5 lose power at T, and host 3 dies for good: at T in A, and after the commit in B.

## Restored files
A second reader pointed out that restored *files* have new inodes and change times, which a start could notice. But those show a copy, and not a loss.
In A, let the three directories be copied to new disks during the hour, as in a planned move. The files are then as new as in B, no disk lacks anything, and the group must still open.
That is only a cost in availability, so such copies [are now noticed](restored-files-go-unnoticed.md). Images are not.

## The argument with a transaction in doubt
A later reader found a gap in the two histories above. Nothing is in doubt in the harmless one, so a group could abort all new work there and still keep the second promise.
To close it, take six replicas. At T, transaction X of host 0 is prepared on host 4. Hosts 4 and 5 then lose power.

| | A: a power loss | B: the loss |
| --- | --- | --- |
| at T | hosts 0 to 3 lose power | the disks of 0 to 2 are imaged |
| then | host 3 dies for good | hosts 0 to 3 commit X, and its owner is told. Host 3 dies, and 0 to 2 get their images back |
| later | five hosts boot | the same five boot, from the same bytes |

In A a majority runs on sound disks, so the second promise demands a decision. No disk has a commit, and the owner may never have asked for one, so X aborts. In B that breaks the first promise.
More replicas only raise the number of disks. A wait for other hosts fails if they are dead in A.

## The bound
A log keeps every commit while at most two of its past and present replicas have bad disks at once. [The guarantees](../../docs/guarantees.md#the-bound-on-bad-disks) state it.
Others promise less: TigerBeetle's manual warns that one replica on a newly formatted file can lose commits, and etcd gives restored members new identities.

## Tests
`three_old_disks_whose_machines_have_rebooted_pass_for_a_power_loss` plays both sides of the bound: two old disks lose nothing, and three lose the commit. `one_old_disk_and_a_guardian_that_rested_need_no_operator_after_a_power_loss` is the harmless history.
