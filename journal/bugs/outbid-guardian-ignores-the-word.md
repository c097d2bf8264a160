---
state: fixed
---
# A guardian that a dead copy of its host had outbid stayed out in spite of the operator's word and the site's setting

New.
Found in simulation.

## How it showed
A guardian had heard of another copy of its host, and its own group had no majority. It took no part in the group that it guards, did not say why, and ignored `fleet vouch --old-machines-are-off`. With `disks_are_never_restored` the simulator found a decision that was late for it.

## The cause
Only its own group could let it outbid the rival.

## The fix
After 1.5 s it says what it waits for, and outbids the rival on that word. With `disks_are_never_restored` it then does so unasked. To the group that is one more start of the host, which passes the gate like any.
[With the defaults it must wait](outbid-guardian-waits-for-its-own-group.md).

## What it costs
With that setting, an old copy that is cut off from its own guardians and reaches another group sends its successor back to that gate every 1.5 s.

## Tests
`a_guardian_outbids_a_dead_copy_without_its_own_group_where_no_disk_is_restored` and `a_guardian_outbids_a_dead_copy_without_its_own_group_on_the_operators_word`. The judge is unchanged. Seed 2199233262179 no longer draws that history, with or without the fix.

## An independent check
By reading only: the 1.5 s decide when a guardian bids, and no answer. It then counts as a disk that may be old, and passes the gate as the same copy would after a restart.
