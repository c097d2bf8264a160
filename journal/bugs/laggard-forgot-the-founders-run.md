---
state: fixed
---
# A restored founder still hid a lost disk if the only replica that knew of it rebooted

New.
Found by an independent check.

## How it showed
An independent reading of [an earlier fix](restored-founder-hides-a-lost-disk.md) found it, and a story confirmed it. With three replicas the founder was restored to its first disk, one guardian was wiped, and the other had never had an entry.
That one noted the founder's new run, and rebooted before anybody had heard it. The group then opened without its commits.

## The cause
Only the founder's earlier incarnation showed that its disk was old, and once that was replaced the laggard kept it only in memory.

## The fix
A replica that knows of no commit in its epoch keeps the forerunners with its promises.

## What it costs
One more field in such a replica's promises.

## Tests
`nor_if_that_replica_reboots_before_it_is_heard`.

## An independent check
On real processes, with a cut that let the laggard hear the founder and get no entry. The founder was restored, a guardian was wiped, and the laggard rebooted once or twice after it had met the new run. The founder stayed up, rebooted, or was restored again.
The group waited in all four cases, and the build of 7223469 opened without the commit in all four. It also waited with a backup from the middle of the founder's first run, and with four replicas of which two were wiped.
