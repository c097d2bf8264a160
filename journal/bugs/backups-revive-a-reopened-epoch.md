---
state: fixed
---
# Former members that were restored to just after a reopening revived that epoch

New.
Found by the independent check of [another fix](first-disks-revive-an-ended-epoch.md).

## How it showed
A group was reopened while its ward was down, and logged nothing for a while. Later all three guardians' seats moved. When those hosts started from backups of that time and reached no other, they passed their gates in the ended epoch. A story in memory showed it.

## The cause
A replica took no [census](restored-host-revives-an-ended-epoch.md) while its group had logged nothing since it was founded anew. That can last as long as the ward is down.

## The fix
Only a replica that has entered such an epoch in this run is spared, or one that is being rebuilt, which needs the logs of others and cannot make a majority without one of them.

## What it costs
A member that reboots before the group has logged anything waits for most of the fleet or the operator's word, like any other.

## Tests
`former_members_that_are_restored_to_just_after_a_reopening_revive_nothing`.

## An independent check
By reading only, and nothing was found.
