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

Release builds on four cores, in three alternating rounds. The old one has link-time optimisation, and the new one does not. Other programs used those cores too.

| until the last of 400 is open, s | before | after |
| --- | --- | --- |
| a first start | 7.7, 10.2, 7.5 | 6.0, 8.1, 5.9 |
| a reboot of all, with one down | 19.2, 20.0, 19.0 | 10.4, 18.7, 12.5 |

So **a reboot still misses 10 s**. A daemon takes 30 ms of processor time even in a fleet of 12, 50 ms at a first start of 400, and 90 to 140 ms after a reboot. The 38 links of the square are the least that one relay allows.
On so few cores most hosts also reach the end of their 2 s before the last daemon has started. A first start writes 20 MB of zeros for each host, which is 8 GB on a real disk; that was not timed again. Nor were 1,000 daemons.

## News on a first contact
A first message to a peer carried the whole table of [news](../docs/commit.md#news), and the receiver hashed every row again. With 1,000 hosts that is a million messages of a thousand rows.
It was about a third of the profile of a simulated start under load.

| option | verdict |
| --- | --- |
| send the rows since a table that most hosts have had | Needs a history of checksums, which a restarted host lacks. Not built |
| send only the checksum whenever the peer has shown the same | While news keeps coming the peer has moved on, and would ask for all again and again. Not built |
| **send only the checksum in a first message, once eight peers have shown the same** | Chosen. A wrong guess costs one round trip, by a path that was there for lost updates |

A row that is known is no longer hashed either. The gain in time was not measured.

## The backlog of a blackout
Twelve real hosts at 150 a second lose power, and one stays down. The hottest key gets 50 updates a second. Times are from the start of the daemons.

| | all hosts serve, s | all that was waiting has committed, s |
| --- | --- | --- |
| before | 2.6, 2.5 | 13.5, 13.4 |
| guardians answer | 0.4 to 0.6 in ten runs | 1.0 to 2.5 in six, and 7.6 to 10.5 in four |
| and no brake; disks in memory with fsyncs of 1 ms | 0.3 to 0.6 in six runs | 0.6 to 1.9 |

We first blamed the shared disk. But the late ones were a handful, on an idle cluster, and waited only to begin. The [brake](follow-up.md#the-brake) had seen one late timer beside one abort,
and gave its backlog a turn every 2 s. That is 100 turns a second in the fleet of 200 that it was made for, and six here. It now works only above 48 hosts.
