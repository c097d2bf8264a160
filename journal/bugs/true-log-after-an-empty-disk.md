---
state: fixed
---
# Three true logs were given up if their machines had rebooted with the logs' directories unmounted

New.

Found by an independent tester of operations, on real processes.

## How it showed
Three hosts of a group each also guarded a log of another copyset. They lost power, and their daemons first started on empty directories. When the true logs were back, all their replicas were given up, and four logs waited for the last resort.
So they did without a reboot, if the true logs and the empty directories took turns twice. Nothing was lost. It came with [the marker's former marks](marker-forgot-the-lost-log.md).

## The cause
The run on the empty directory filled the seat in the other copyset, so the true log missed that mark. One missed mark made the whole log old, except for replicas that matched former marks exactly.
After a reboot there are none, and a replica that has started at the gate since is ahead of its mark.

## The fix
A mark says whether the host's own replica was still being rebuilt. If a log that shows its own replica misses such a mark, only that seat's replica is given up.
Any other missed mark still tells against the whole log. An own replica that is so given up, and has no mark, gets one that it cannot reach, so that it stays old if it is restored again.
A first version asked that the own replica be empty. It failed on real processes, where that replica copies from the fourth host while it waits.

Each replica that is spared either reaches its own mark, or has none, so that it has promised nothing since the boot. It starts as after a reboot, without proof.
For that, the marks of seats that a log lacks are now dropped only while the host's own replica is current. Every earlier log then misses that replica's mark, which tells against all of it.

## What it costs
One optional field in a mark. A backup from before the boot can now pass as after a reboot in the groups in which the machine has not served since, where an empty disk's mark used to give it up by chance.
A host that loses a seat and takes it again while its own replica is never current, and restarts just then, may give up a sound log.

[A true log that follows a backup](true-log-after-a-backup.md) is still given up.

## Tests
`true_logs_outlive_a_reboot_with_their_directories_unmounted`, `also_if_the_empty_disks_have_copied_from_the_fourth_host`, `and_a_second_start_without_them`, `but_the_seat_that_was_filled_meanwhile_counts_as_lost_however_often_the_log_comes_back`
and `an_empty_disk_that_fills_one_seat_forgets_no_mark_of_another`. `a_seat_in_which_the_true_log_has_served_since_a_reboot_shows_a_backup_to_be_old_in_all` guards what must stay.

## An independent check
On real processes. Both of the tester's cases now open with the commit after the operator's word. The two cases of the fix before still pass, and ten random histories of lost and restored disks on machines that stayed up gave no wrong answer.
**The cost above is real.** Three hosts rebooted, ran on empty directories, and then started on short backups. The group opened without a confirmed commit in two runs of two, where the build before this round waited.
That is [three old disks across reboots](three-bad-disks-across-reboots.md), and without the run on empty directories that build lost the commit too. Without the reboot the group waits.
