---
state: fixed
---
# A host whose log had lost a move served its old copy beside the real one


## How it showed
A service ran on host 4, with a standby on host 8. It moved to host 12, which was added to its list for that. Then all replicas of host 4's log got old disks, and the operator accepted the loss.
If host 12 was slow to answer, host 4 served its old copy while host 12 served the new one. So callers could miss commits that no log had lost. By reading, the last resort does the same.

We had suspected that a log which lost *all* would serve an empty store. It does not, since a host without a copy asks every host in the map.

## The cause
A claim waited only for the hosts on the list of the newest copy that it had heard of. The only trail to host 12 was in the lost end of the log. The model of the lists has no such loss.

## The fix
A claim also waits for each candidate in the map, where the host that serves must be listed. To wait for more answers is always safe.
It costs time only if a candidate's group is down, and the serving host has yet to put it on its list.

A host that is restored with an old map too, and reaches nobody who knows better, still serves its own data. That is [a limit of every such restore](../../docs/recovery.md#restoring-a-whole-cluster).

## Tests
`a_first_host_whose_log_has_lost_a_move_serves_neither_an_empty_nor_an_old_copy`.
