---
state: fixed
---
# Four hosts that rebooted stayed closed if two hosts had been added and had not started yet

Found by an independent check.

## The cause
A group of four [asks hosts outside it](whole-group-waits-for-the-fleet.md) whether its members have changed, and wanted one of the two outsiders to answer.

## The fix
A recovery that has heard all other hosts of its panel does without one of which no guardian has an entry, if each of those has its own log. To mislead it, all three guardians must be restored from before that host's first start. The same disks from just before the `add` would not have asked it either. A move still needs the full census.

## What it costs
From the second round on, a census also asks the silent hosts' guardians.

## Tests
`four_hosts_open_after_a_reboot_although_two_added_ones_have_yet_to_start`. The rule was not added to the models.
