---
state: fixed
---
# After a reopening, two bad disks lost a commit without a wait

New.
Found by the independent check of [another fix](survivor-restored-during-a-reopening.md).

## How it showed
A log was reopened, and made a commit that one newcomer missed. Both survivors were then restored while the other newcomer was down. The group opened, and called that commit aborted.
So it did with an old copy of one survivor beside a restored or [wiped](wiped-survivor-stalls-its-group.md) disk of the other, although the copy's successor was a replacement. Stories showed all three.

## The cause
While its log had no entry of the new epoch, a replica at the gate waited only for survivors. That was meant for survivors that had restarted before the command, beside a dead ward.
But the log of a laggard or a backup has no such entry however far the epoch has gone, and the rule also spared a replacement from being heard by all.

## The fix
That rule is gone. The command's orders name the runs for which the operator has vouched, and those count as current, as they would after `fleet vouch`.

## What it costs
If a member is down, the gate now waits after a reopening as it does at any time: when a survivor has rebooted since the command and before the newcomers have caught up, when both have, or when one is a replacement. `fleet vouch` ends that. The orders have one more field.

## Tests
`two_survivors_that_are_restored_wait_for_the_member_that_has_the_commit` and `an_old_copy_of_a_survivor_beside_a_bad_disk_of_the_other_loses_no_commit`.

`the_newcomer_does_not_wait_for_the_missing_ward_although_the_survivors_have_restarted` rebooted both survivors before the command and again after it, and demanded progress. After the second reboot the replicas see what they would if the ward had returned,
had made a commit with the survivors, and those had been restored. It now demands progress before that reboot, the wait after it, and progress again on the operator's word.

## An independent check
By reading, and nothing was run. No way to lose a commit was found. The word reaches only the runs that the command first saw, and no replacement or disk that is known to be bad, so it grants no more than `fleet vouch`.
The argument for the wait holds: the ward and both survivors are a majority. [The changed story](../changed-tests.md) demands less progress than it did.
