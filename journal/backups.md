# Backups: one cut through all logs, while they run

## The problem
The only backup was a copy of all hosts' directories while all daemons were stopped. Copies of different times each hold half of some transactions.
Hosts [notice that](comparing-logs.md), but cannot mend it.

[The commit with one force](one-force.md) makes it harder. A participant's records may be only in memory when its transaction commits, and the birth host holds their redo only until it is released.
So even "read every ledger at about the same time" can find a commit whose redo is in neither.

## How to cut
| option | verdict |
| --- | --- |
| Stop all commits for a moment | Simple, but the pause is as long as the slowest host's answer, and a command that dies leaves the fleet waiting |
| Cut by commit time | Outcomes are one bit each, and a checkpoint mixes commits into chunks that the daemon cannot read |
| A cut number that each host keeps for good, in every batch and message | Our first design. Not built: see below |
| **Markers during the cut only, with a round before and a round after** | Chosen. Nothing is stored but one record, and a cluster that takes no cut pays nothing |

A host logs `Cut`, and from then on sends a marker ahead of every message. Whoever gets a marker logs its own `Cut` first. This is Chandy and Lamport's snapshot.
Messages in flight need no recording, since the commit protocol survives their loss. The logs up to those records are a state that a power loss could have left, so ordinary recovery restores it.

Lazy entries turned out to need no rule. A decision before the cut rests on returns that were sent before the participant's cut. Their records precede its `Cut` in the same log, and that record is forced.
A release before the cut rests on an end that was logged before the cut, for the same reason.

**Why not the lasting number.** It was to travel with the watermarks, once for each link. But a link can break with that message unread, and the core learns of the break only after it has sent more on the next link.
So the number would have to go with every message for ever. A guardian that restarts would also have to recover it from every ledger on its disk, before it answers for a dead host.
Both serve only to let a cut survive a restart within its few milliseconds. Taking another cut is cheaper: the first round *arms* all hosts, and the last asks whether each has kept its memory since.

**A host that is down** has no `Cut` record. Its log cannot move while a guardian leads the group, so the guardian's ledger is used, if a majority confirms the same term after the cut.
A message from any host that is not armed spoils the cut, since it may pass on a later commit without a marker.

**A second check** uses the watermarks: the command refuses a cut in which one ledger has seen a batch that another lacks. It shares no code with the markers.

## How to keep the records until they are read
A small store moves its tail every 256 kB, so in a busy fleet some tail moves during every copy.

| option | verdict |
| --- | --- |
| Take a new cut when a record has gone | Never ends in a large fleet |
| Ask for no checkpoints meanwhile | A server may move its tail unasked |
| Hold back `Tail` records | Changes what a server's force promises |
| **Let the tail move, and keep the records in the index** | Chosen. The log is the same with and without a backup, the cleaner needs no change, and it works on a guardian too |

## What may be reused
"A server and an LSN name the same bytes for ever" is false after the last resort, or after all directories were put back. Terms repeat then too.
So a cut builds on the last one only if the new ledger's list of runs reaches the old one's watermark.

## PostgreSQL
The rows are not in the log, so the database needs a point of its own that fits the cut. Every transaction in the cut is prepared there before the host takes the cut.
So any point will do that comes after the cut, and before the first commit that the service hears of later. The daemon's notice has that place among the outcomes, and the adapter holds commits back until `pg_create_restore_point` returns.
Recovering to the cut's time would not do, since commits on both sides of the cut are a few microseconds apart.

## One service under another name
A client could not write those records, since they name transactions that have ended, and a store's chunks name both LSNs and transactions. So the daemon imports them under their old numbers,
and the command settles the open ones from the birth hosts' ledgers. A part of a log is no state that the service was ever in, so the ledger marks the name until the last record is there.
We did not build a restore over an existing service.

## What it costs
`cargo bench --bench bulk -- backups`, but in the dev profile: five hosts on six cores and one disk, 1 GB on one host, and 500 small commits a second there. Other work kept the machine and its disk very busy, so only the ratios say much.
The backup is stopped for every other second. Each figure is the p99 in ms, without and with it, at 50 MB a second:

| the backup goes to | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| memory, in place of another machine's disk | 32, 35 | 222, 119 | 85, 84 |
| the disk of the logs | 46, 66 | 342, 730 | 50, 79 |

Our first method timed whole backups into memory, after 15 idle seconds with a p99 of 13.3, 4.1 and 4.2 ms. At 20 MB a second the p99 was 10.3, 5.6 and **357** ms. We did not find the cause of the last, but later saw such stalls without a backup too.
Without any limit the copy took 3.3 to 3.9 s, with a p99 of 14.5, 5.9 and 5.3 ms, so we raised the default from 20 to 50. With a small cut every second it was 5.1, 7.5 and 12.8 ms.

Nine restores of 1 GB each wrote four replicas in 3.7 to 7.7 s, and served the data after 7.1 to 15.8 s in all. `dd` wrote 1.2 GB a second there, so that is 43% to 90% of the disk's speed.

## What the tests missed at first
With the markers and the second check switched off, only one cut in eleven on real daemons was wrong: few transactions ran within a cut. The tests delay the orders to half of the hosts, and now also wait until every owner commits. Both then fail at their first cut.
Without the adapter's hold on commits, the recovered database is refused as ahead of its log.
