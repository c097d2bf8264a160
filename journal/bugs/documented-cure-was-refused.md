---
state: fixed
id: H15
---
# Removing the dead host that a group waited for was refused, because the group waited

H15.
Found by the independent reviews of `7223469`.

## How it showed
Beside a lost disk and a restart, a group waited at the gate for a dead member. The documents said to remove it. That was refused, and `reopen` claimed that the members were copying.

## The cause
`remove` demanded a majority that had caught up.

## The fix
`remove --dead` also goes ahead if all other members answer, are a majority, and have enough complete disks among them to meet every majority. `reopen` names the host that such a group may be waiting for.

## Tests
`a_dead_host_is_removed_although_its_groups_wait_for_it_at_the_gate`. In the first reproducer the host opens.

## An independent check
The first reproducer was run again, and passes. The rest was checked by reading.
