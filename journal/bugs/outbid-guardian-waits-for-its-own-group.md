---
state: open
kind: stall
---
# A replica may not rejoin after a second instance of its host has briefly run

Found in the course of the other fixes. By whom was not recorded.

## How it showed
Two copies of a host have run, and the one that is gone left the higher incarnation in a group that the other guards. If the survivor's own group has no majority, it takes no part in that other group either.
With one more replica down there, decisions wait until `amalgam fleet vouch --old-machines-are-off`, although three replicas reach each other. Nothing is lost.

## The cause
The three see the same if the rival is alive, and cut off together with the fourth replica. Say that they go on and make a commit, and that one of them then loses its disk. The rival and the fourth know of neither, are current in their own eyes, and vouch for it.
Those three are a majority without the commit. That takes one old copy and one lost disk, which a group promises to survive.

## The fix
There is none without a word, by that proof. [The word and `disks_are_never_restored` now end the wait](outbid-guardian-ignores-the-word.md), and the judge excuses it only without that setting.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`a_guardian_that_a_dead_copy_has_outbid_serves_although_its_own_group_has_no_majority` is expected to fail.
