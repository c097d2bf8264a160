# A group that reboots whole stays closed while half of the fleet is down

New. Open.

## How it showed
If two or more machines of a group reboot while half of the fleet or more is out of reach, that group decides nothing, although all four replicas run on sound disks, and even if they were stopped with SIGTERM. `status` says so,
and the wait ends when more hosts answer, or with `amalgam fleet vouch --no-disk-was-restored`.

An independent check stopped eight hosts, rebooted them, and started one copyset. That had opened before there was a census.

## The cause
It is the price of [the census](bug-restored-host-revives-an-ended-epoch.md). Take hosts 0 to 3, and two histories.

1. All stop and reboot. Only these four come back.
2. They stop, are backed up, and start. Host 3 dies, the seats of host 0's guardians move to other hosts, and more is committed. Hosts 0 to 2 are restored, and come back with host 3 before the rest.

The four hold the same bits in both. If they open in the first, they serve stale reads in the second, where the present group has just one bad disk.

## The fix
None is safe. That all members answer, or that none knows of a move, is true in both histories. So is a note of a clean stop, since a backup carries it. A site that never restores a disk can set `disks_are_never_restored`.

## Tests
`a_group_that_reboots_whole_opens_while_the_other_half_of_the_fleet_is_down` is expected to fail, and so is the audit's `stopped_hosts_wait_for_nobody`. Its twin `stopped_hosts_that_are_never_restored_wait_for_nobody`
demands the same under that setting. The second history is `former_members_with_old_or_empty_disks_wait_for_the_fleet_and_revive_nothing`.
