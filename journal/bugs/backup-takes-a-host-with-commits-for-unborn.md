---
state: fixed
---
# A backup took an added host with commits for one that had never run

Found by an independent check, on real processes.

## How it showed
An added host opened while one guardian was down, and committed. Then it and a second guardian stopped, the third lost its disk, and the first came back. `backup` succeeded and `verify` agreed, but the cut had nothing of that host.

## The cause
[The test for a host that never ran](unstarted-host-and-a-dead-one-stop-backups.md) allowed for guardians that lag, or for guardians that have lost their disks, but not for both. It also counted at most two lost disks.

## The fix
Only guardians that have kept their disks count, and they must be more than can have missed a commit.

## What it costs
An added host that has never started stops backups sooner if its guardians are down or wiped, or made their replicas under 0.2.0. The error says to start it or remove it.

## Tests
`an_added_host_does_not_pass_for_empty_if_one_guardian_lags_and_another_has_lost_its_disk`.
