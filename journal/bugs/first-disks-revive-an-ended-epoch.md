---
state: fixed
---
# Former members that start again as `init` made them revive their first epoch

New.
Found by the independent check of [another fix](restored-host-revives-an-ended-epoch.md).

## How it showed
If a host and its three first guardians all started from the directories that `init` made, or one of them empty, and reached no other host, that host opened with an empty log. Its present guardians had everything, so its reads were stale.

A story in memory showed it, after all three seats had moved. It takes a bad disk on every first member, but only one in the present group.

## The cause
A replica whose epoch has logged nothing took no [census](restored-host-revives-an-ended-epoch.md), so that a new cluster or host opened as soon as its own members had started. Those four look just like one.

## The fix
A first epoch takes the census like any other. Only a group that an operator has founded anew is spared.

## What it costs
In a new cluster no group opens before most of the fleet is up, or an operator vouches, and each host dials half of the fleet at its first start. That was not measured for a large fleet.

## Tests
`former_members_that_start_again_as_init_made_them_revive_nothing`.

## An independent check
The test fails without the fix. The exception that remained had the same flaw: [backups from just after a reopening](backups-revive-a-reopened-epoch.md) revived that epoch, which is fixed.
