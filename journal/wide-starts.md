# Starting a wide fleet

## The problem
400 idle daemons on four cores needed 23 s to open after a reboot of all, and each had about 290 links by then. And one dead host cost every other host 2 s, in a fleet of any size.

All times here are from a crowded machine, with the disks in memory unless stated. They include starting the processes. The hypervisor charges for each page that is touched
for the first time, which was 2% of one first start and 34% of the next. So trust the links more than the seconds.

## The roll call
| option | verdict |
| --- | --- |
| ask only the hosts that the log names | Misses a host that it first met after the backup |
| put the watermarks on the fences | A host fences only after a gap, and only at hosts that its log knows. A restored host that was idle sends none. The fence also begins after recovery, which must wait for the comparison |
| **questions of its own, through the fences' relays** | Chosen. Both use the same links, so the fence finds them made |

A guardian answers for a dead host only once it leads that group, since a follower's ledger may lack the last commits. It stays silent if that ledger lacks what the asker has seen.
The asker then waits its 2 s as before, and only the host itself can make its loss certain. A host now also finds its loss while the witness is dead, which it did not before.

| until the last is open | before | after |
| --- | --- | --- |
| 12 hosts reboot, and one stays down (the guardians alone) | 2.27 s | 0.33 s |
| 400 hosts reboot on four cores, development build | 23.5 s, 288 links each | 13.3 s, 62 links |

## A first start
A host needs five links to open, and had 28, or up to 129. Two rules for rare faults took a slow start for a fault:

- A host that is not open asked a random peer for its rosters four times a second. Above 48 hosts it now asks every 2 s. An unanswered inquiry still hurries it.
- A host whose own group has not shown its map after 200 ms asked another group, then two, then four. Above 48 hosts it now waits 2 s, at its start only.

Together they leave 9 links, or up to 26. They were not measured apart.
