---
state: fixed
id: G5
---
# With an old disk and two empty ones, a group opened without a word and showed a mix

G5.
Found by the independent reviews of `7223469`.

## How it showed
A commit was on hosts 0, 1 and 2. Host 0 was restored from a backup, and the other two lost their disks. All four started, the group opened without the commit, and a reader saw it on another host only.

## The cause
Having heard everybody, the empty replicas rebuilt from the two logs that were left, although one of those might be old and was the only one that could have had the commit.

## The fix
- A log that is behind its marker counts as lost, and is kept. The group then has too few copies, and says so. A host without guardians refuses to start.
- If the machine has rebooted, so that nothing shows the disk to be old, the empty replicas still wait: with no log to spare, they are rebuilt only from current replicas. An operator's word ends that.

[Two or three old disks across reboots](three-bad-disks-across-reboots.md) remain.

## What it costs
Two lost disks of four, or one of two or three, wait for `amalgam fleet vouch --no-disk-was-restored` if another machine of the group has rebooted. To restore most of a group on purpose, delete the markers first.

## Tests
`logs_that_are_behind_their_markers_count_as_lost_however_often_they_are_restored`, `two_empty_disks_are_not_rebuilt_from_one_that_may_be_old` and
`an_only_log_that_is_behind_its_marker_is_refused_until_the_marker_is_deleted`. In the first reproducer the group now stays closed, with the marker or without.

## An independent check
The first reproducer was rerun and gave no wrong answer. In 343 rounds of kills under load on real processes, no intact log was taken for one behind its marker.
The simulator's operator now answers a replica's call for a word only if the judge agrees that some replica must wait.
