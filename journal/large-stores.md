# A large store must not be away for as long as it takes to replay

It changes one choice of [moving records](moving-records.md): a standby's store no longer starts again when the tail moves.

## The problem
An independent check ran one store at 10 MB to 4 GB. Nothing was lost, but three costs grew with the data.

| | at 1 GB |
| --- | --- |
| The daemon restarts, as in every upgrade. The store's process lives on, and replays everything | 9 to 12 s; 54 s at 4 GB |
| The process is restarted at once. A standby has all its data in memory, and waits | 8.7 s, where the death of the whole host cost 0.01 s |
| Memory: 68 bytes in every daemon for each live record, and a restart that needs up to 2.7 times the running store | |

## Keeping the values when the daemon restarts
A store's memory is not a prefix of its log. It applies a commit before its own log has forced it. After a power loss such records are collected from other hosts under other numbers, and after a restore they are gone. An add must not be applied twice.

| option | why not |
| --- | --- |
| Keep the values only after an orderly stop | A crash of the daemon, a wiped disk and a power loss of the guardians would still replay all |
| A running checksum of each stream, in the ledger | A new log format. A record's fate comes later than the record, so the checksum needs a second pass |
| Remember which commits were applied, and skip those in the scan | A commit that was applied may be in doubt again, or lost, and the values cannot go back |
| **Go back to the last force, and let the daemon vouch for that point** | Chosen. The log's format stays, and what follows is the ordinary recovery |

At each force the store notes its *place*: its next LSN, and the records of the transactions that have not ended. From then on it keeps the value that each commit replaces.
The daemon answers with a *bookmark*: the watermark of its ledger, which names a committed batch by a random run id, and the last record that was neither aborted nor undecided.
On the next connection the store undoes all since, and shows the bookmark. It asks for a force whenever it would have 256 KiB to undo and replay, so "nothing" is in fact up to that much.

Each rule but the third has a planted bug, `bookmark-…`, and a test that catches it.

| the values are kept only if | or else |
| --- | --- |
| The log reaches the watermark | A log that was restored, or another host's, has other records under those numbers |
| The tail has not passed that last record | A service that moved away and back has another host's records. An import always begins above all earlier ones |
| That record has not become aborted | The last resort takes back all records from some LSN on |
| The tail has not passed a record that was undecided | Another process has served meanwhile, and its checkpoint alone holds that commit |
| The ledger knew every end that the store had heard | The values rest on a commit that the log may yet call aborted |

The third rule is a second guard. Its planted bug survived, because the last resort also begins a new generation, which the first rule sees as soon as it is logged. We meant to name the undecided transactions by their ids, but a rolled-back host uses an id twice, so they are named by their records.

A standby's previews carry bookmarks too. So it keeps what it has replayed when its own daemon restarts, which a rolling upgrade does just before it needs that standby. By the second rule it also goes on when the tail moves.

In the simulator every store keeps its values. About two seeds in three find a bookmark, with and without `machines_are_never_rolled_back`. With a store that moves, half of all bookmarks are refused. Its stores have no counters, so a property test of the store plays those, with power losses that renumber records.

## Taking over from a replay
| option | why not |
| --- | --- |
| A starting process counts as unable | A standby that has nothing would take over, and be slower still |
| The standby orders a planned move | Such a claim displaces any other, so two standbys would take the service from each other |
| **The host says that it is replaying, and gives way only to a claim that says that it has caught up** | Chosen |

The host says so after 250 ms without a ready process. A quicker start keeps the service, since a move makes every standby copy it anew. As in a planned move, the host is asked last, so a dead third group closes nothing.

A second process that has waited for the name does not give way. At first it did, and [a deploy then left the old version serving](bugs/deploy-leaves-the-old-version-serving.md).

## Memory
- **The daemons.** Counting each record's overhead towards a checkpoint would alone leave an index as large as the store. Packing alone would leave it at 0.7 times. Both give under a sixth.
  We first counted the overhead in full. That brought the checkpoints of small stores forward for no gain, so it counts only up to the size of the last checkpoint.
- **A restart.** [Its entry](bugs/restart-needs-much-more-memory.md) has the three causes. With 250,000 rows of 32 bytes, a start now allocates 1.24 times what the running store holds, and 1.34 times in mid-checkpoint.
  Packing the deleted keys was not enough: rows that came and went still gave 1.51. Only an end mark for the checkpoint lets recovery forget them.
  To resume from the last copied key seemed free, until the history showed that release 0.2.0 copied in no order.

## Times
`cargo bench --bench bulk -- restarts`, without LTO: five hosts with four replicas, rows of 200 bytes, and no checkpoint. Each figure is the seconds from the kill until a read returns. The process is started again after 0.1 s.
Both builds ran at the same moment on one machine of 32 cores, three times.

| 10 MB | before | after |
| --- | --- | --- |
| the daemon restarts | 0.31, 0.38, 0.33 | 0.22, 0.24, 0.24 |
| the process restarts | 0.20, 0.25, 0.22 | 0.21, 0.26, 0.21 |
| the same, with a standby | 0.25, 0.24, 0.21 | 0.22, 0.24, 0.22 |
| the peak of its memory in a start, MB | 28 | 20 |

A first try at 1 GB did not finish in 170 s on that machine's disk, with either build. So **these logs were in memory**, and all six runs were made side by side.

| 1 GB | before | after |
| --- | --- | --- |
| the daemon restarts | 7.2, 7.6, 7.6 | **0.52, 0.44, 0.47** |
| the process restarts | 8.5, 14.9, 12.5 | 11.2, 10.6, 10.8 |
| the same, with a standby | 7.2, 7.5, 7.5 | **0.46, 0.48, 0.50** |
| the peak of its memory in a start, MB | 1,402 | 1,295 |
| filling it | 83, 86, 85 | 86, 86, 86 |

The second row is noisy, since the runs disturbed each other. But the old build's other replays took 7.5 s, so a whole replay may have become slower. That build gathered only an eighth of the values for sorting, in place of a quarter.
Memory has room for a quarter, so we went back to it. That was not timed again.

## What is left
- After a move, every standby copies and replays the whole service again, and is [no help until then](bugs/standby-that-is-behind-takes-over-late.md).
- A server that is not a store gets no bookmarks from the SDKs, although the protocol offers them.
