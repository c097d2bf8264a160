# Four hosts that reboot stay closed if two hosts were added and have not started yet

Found by an independent check. Open.

## How it showed
Every host that had ever run was back, and none opened. Starting an added host ends the wait, and so does vouching.

## The cause
A group of four asks hosts outside it whether its members have changed, and wants one of two outsiders to answer. [The same rule](whole-group-waits-for-the-fleet.md) makes a group wait for the rest of the fleet.

## What was tried
Nothing was built. The four hold the same disks as if they had been restored from the moment after the `add`, while the new hosts had since taken seats in their groups. That takes more bad disks than a group bears, so the rule could be eased, but it was not modelled.

## Tests
`four_hosts_open_after_a_reboot_although_two_added_ones_have_yet_to_start` is expected to fail.
