---
state: open
kind: stall
---
# A group of four whose machines reboot stays closed while half of the fleet is down

Found by an independent check.

## How it showed
If two or more machines of a group reboot while half of the fleet or more is out of reach, that group decides nothing, although all four replicas run on sound disks, and even if they were stopped with SIGTERM. `status` says so,
and the wait ends when more hosts answer, or with `amalgam fleet vouch --no-disk-was-restored`.

An independent check stopped eight hosts, rebooted them, and started one copyset. That had opened before there was a census.

An independent tester of the core found that a fleet of odd size needs one host more than a bare majority. With three of five up, or four of seven, one reboot stalls each group that also has a dead member.

## The cause
It is the price of [the census](restored-host-revives-an-ended-epoch.md). Take hosts 0 to 3, and two histories.

1. All stop and reboot. Only these four come back.
2. They stop, are backed up, and start. Host 3 dies, the seats of host 0's guardians move to other hosts, and more is committed. Hosts 0 to 2 are restored, and come back with host 3 before the rest.

The four hold the same bits in both. If they open in the first, they serve stale reads in the second, where the present group has just one bad disk.

## The fix
[Groups of six](../replicas-by-counting.md) take no census, and do not wait. For smaller ones no fix is safe. That all members answer, or that none knows of a move, is true in both histories. So is a note of a clean stop, since a backup carries it. A site that never restores a disk can set `disks_are_never_restored`.

Nor can a bare majority do. Let hosts 0 and 1 of five be cut off, hosts 2 and 3 reopen their group with host 4, and host 2 come back on a backup beside the first two. Those three hold the same bits as after a plain reboot of host 2.
For the like reason one of the hosts that answer must be no member, if the fleet has two such.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`a_machine_may_reboot_while_a_bare_majority_of_an_odd_fleet_is_up` is expected to fail.
`a_group_that_reboots_whole_opens_while_the_other_half_of_the_fleet_is_down` is expected to fail, and so is the audit's `stopped_hosts_wait_for_nobody`. Its twin `stopped_hosts_that_are_never_restored_wait_for_nobody`
demands the same under that setting. The second history is `former_members_with_old_or_empty_disks_wait_for_the_fleet_and_revive_nothing`.
