---
state: fixed
---
# Three restored disks lost a commit on machines that had stayed up, if those had run on empty disks in between

New.

Found by an independent tester of the core, on real processes.

## How it showed
Three hosts lost their disks after a commit that the fourth had missed. Their daemons started on the empty directories, and then on backups. The group opened without the commit, although no machine had rebooted.
So it did if the three logs had been rebuilt between the backup and the commit, and were now shorter than their backups.

## The cause
A run without a current replica left a marker that said nothing of earlier runs. And a log counted as old only if it ended before the marker, which means nothing between two different logs.

## The fix
The marker keeps each replica's last mark until that has a new one, with the end that its log had then. A log is also old if a replica's incarnation has a lower count than its mark, or the same count and the log ends sooner.
Such *former* marks prove nothing else, so the true log still passes as after a reboot if a daemon has once started without it. A replica has no mark while a newly drawn incarnation is on its way to the disk.

A first version kept one end for all marks, and gave one verdict for the whole log. An independent tester broke it with a seat in another group, which the run on the empty disk had filled.
That hid a backup from before the seat, and made the true log pass for old in all its groups. Now a replica that reaches its own former mark is spared.

## What it costs
One optional field in the marker, which is empty while all replicas are current.

## Tests
`so_they_do_after_starts_on_empty_disks` and `and_if_they_are_longer_than_the_logs_that_were_rebuilt_since`. `the_true_logs_are_not_behind_after_starts_on_empty_disks` guards the harmless case.
`a_seat_that_an_empty_disk_has_filled_hides_no_old_log` and `nor_does_it_spoil_the_other_replicas_of_the_true_log` are the tester's two.

## An independent check
On real processes both first cases now wait, as did 20 random histories of lost and restored disks on machines that stayed up. Two faults were found, each in three runs of three. Both need a run on the empty disk that becomes current in some other group.
If the backup has no replica of that group, three restored disks still open without a confirmed commit, since the marker's one end has moved to the new log.
And if the true logs come back, all their replicas are given up, so that four logs wait for the last resort. Before this fix they opened by themselves.
Both are now fixed, as told above. The tester has not checked that.

Another tester has, on real processes, and both pass. In over a hundred random histories of empty, restored and true disks on machines that stayed up, no read was wrong.
One more of those stalled for 15 seconds before any disk was restored, with one guardian dead. Its logs were not kept, 236 repeats did not show it again, and its cause is not known.
True logs were still given up if the start on the empty disk followed a reboot, since the marker then has no former marks. So they were if they had waited at the gate between two such starts.
Each showed in two runs of two, needs a seat in another group, and leaves four logs to the last resort, which lost nothing. Before the first fix an operator's word opened them.
[That is fixed](true-log-after-an-empty-disk.md). True logs that follow a start on backups are [still given up](true-log-after-a-backup.md), as they were before.
