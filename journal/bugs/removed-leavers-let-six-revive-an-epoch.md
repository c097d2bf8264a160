---
state: fixed
---
# Two old disks revived an ended epoch of six replicas, after two hosts were removed

New. Fixed before any release.
Found by an independent comparison of the recovery with its model, which has no removed hosts.

## How it showed
Two guardians were down while two others left the group and were removed from the fleet. Then the logs of the other two members were restored from backups, and the first two came back.
Out of the fleet's reach, those four opened the old epoch, which lacked an acknowledged commit.

## The cause
A group of six took no census, because any five answers include a sound replica that knows of the epoch's end. But nobody waits for a removed host, so four answers were enough here.
The rule counts a removed host as a lost disk. That is fair while it is a member, but the operator has long replaced one that has left.

## The fix
A recovery that hears fewer than five, because the rest were removed, takes a census as a smaller group does. The census relies on the rosters having reached the fleet, which takes seconds.
To wait for five in any case would have closed a group for good after the removal of two dead members.

## Tests
`two_old_disks_do_not_revive_an_epoch_whose_leavers_were_removed`. `four_rebooted_replicas_of_six_open_once_the_two_dead_hosts_are_removed` shows that a removal still ends the wait.
