# Moving a service's records

## The problem
A host that [takes a service over](service-failover.md) must get its records from another host's log into its own. A service of 10 MB should be back in 2 s, and one of 1 GB in 5 s.
The code is in `core/src/failover/transfer`.

## LSNs after a move back
A store's checkpoint names the LSN at which it began, so the store must find its records under the same LSNs on the new host. But every replica relies on a server's name and an LSN standing for the same bytes for ever:
the index, the cleaner, backfill, salvage and incremental backups all do. A service that moves back breaks that, since redo that was collected after a failure gets new LSNs.

| option | verdict, by reading the code |
| --- | --- |
| Let a stream start again | Five mechanisms would need a generation in each record's name |
| A fresh internal stream name for each import, which was the plan | Votes, parts, fences, backups and `amalgam log` all name servers, and each would have to map them |
| **Go on from the stream's end, and shift the LSNs that the server sees** | **Chosen.** One number for each stream, used only where the daemon talks to the server. No replica code changed |

Imported records keep their transactions, which a checkpoint of counters names. A restore used to follow each with an `Ended` record, and so had to wait while that transaction was live on the importing host.
A failover would meet that often. Now the record itself says that it is committed.

## Reading without pins
The plan was to pin the source's log, as a backup does, and to give pins owners. That turned out to be needless. A committed record never changes, so any replica can supply it, and keeps nothing for the reader.
If a tail passes the reader, which takes a former host that has come back with its process, the reader asks again and goes on from the new tail.

The *outline* that starts an import is an excerpt of the source's ledger, and must fit one message. So it lists neither the aborted records nor all the records of open transactions.
A replica marks the aborted ones as it sends them, and may answer only if its ledger has come as far as the outline's.

An outline must be from after the fence. A counter in the question would not show that, since a rollback repeats counters. The question carries a digest of the claim and of what the fence has collected.
An old answer with the same digest followed a fence with the same result, and is as good as a new one.

## Whom to fence
Our first version fenced every birth host that the source's log knew, as the model does. A planned move then waited for any group that was down, with the service already stopped.
Now it does so only if that log has a [gap](../docs/commit.md#after-a-power-loss). Otherwise it fences the birth hosts of the open transactions that name the server, and after a planned move there are none.
The host's own recovery relies on the same fact: a log without a gap shows every vote that may count. This step is reasoned, and not in the model.
An independent check found no way to break it. It added the story `a_vote_in_a_log_without_a_gap_does_not_count_after_the_takeover`.

## Standbys that follow
A standby with a process imports the decided records of a large service twice a second. Its stream is marked with the copy that it follows, and a claim goes on from there. An interrupted claim resumes in the same way.
This writes each record once more for each standby, to all of that host's replicas. So it begins only at 1 MiB. We first chose 32 MiB, but under load a service of 10 MB was then away for 0.7 s, and an empty one for 0.06 s.

`dev/models/src/following.rs` has three transactions, a source that loses its memory or keeps it, a third host, and claims that are overtaken unawares. All 38,078 states pass, and each rule has a counter-example:

| rule | without it |
| --- | --- |
| Follow only up to the first undecided record | An aborted write is served |
| Read only from a replica that has come as far as the outline | The same |
| Remove the mark before the first record that only the claim's fence has settled | A claim that was overtaken takes a later commit for an abort, and the next claim keeps that |
| Remove it before collected redo | The former host comes back with its memory, and has that redo under another LSN. It is applied twice |
| The mark names the copy | Records of two copies are joined at an LSN where they differ |

We first named the copy by its number. But a change of the standbys raises the number, and would have made each of them start again. The mark is now the source's host, its log's generation and its stream's shift.

The standby's store also replays those records ahead of time, from *previews* (`servers/previews.rs`). It starts again whenever the tail moves, so it replays exactly what an ordinary start would, and recovery needed no new rule.
The price was that a failover within a few seconds of a checkpoint's end found the replay unfinished, so a store now [goes on instead](large-stores.md). A custom server gets no previews from the SDK, and replays everything when it takes over.

A standby at first stopped following only two segments short of a full disk, where its host's own stores have long been refused their redo. Now it leaves room for their checkpoints, or drops its records. A claim whose copy would not fit writes none of it.

## Times
`cargo bench --bench bulk -- failovers`, without LTO: five hosts with four replicas on six cores of a very crowded machine, and 500 small commits a second on the host that takes over. The service itself has no load.
Each figure is the seconds from the kill until a read returns, or for a planned move the whole command and a read. **The logs of the 1 GB runs were in memory**, since the disk lacked the room, so those runs paid for no fsync.

| service | runs | a standby with nothing | one that has followed | a planned move |
| --- | --- | --- | --- | --- |
| 10 MB | 3 | 0.38 to 0.48 | 0.06 to 0.11 | 0.23 to 0.32 |
| 1 GB in 16,000 rows | 3 | 7.3 to 10.3 | 0.04 to 0.11 | 0.23 to 0.29 |
| 1 GB in 5 million rows | 1 | 10.6, and 20.0 in an earlier run | 0.03 | 0.25 |

Following alone would not have been enough for small rows: their replay takes [6 to 8 s](store-scans.md#values), which the previews hide. Two earlier runs killed the host before the standby had caught up, and took 3.1 s and 7.8 s.
A new standby needed 15 to 20 s to catch up with 1 GB.

With eight pages in flight, the other commits had a p99 of 2.5 s and 3.0 s during an import of 1 GB. The pages had filled the sender's room for that link, so it refused its own calls. With three pages that p99 was 42 to 95 ms.
The import had taken 7.0 s in one run with eight, so three may cost some speed; the machine was too noisy to tell.

In all these runs a standby that followed wrote one page for each force, to spare its host. A store writes a checkpoint about as fast. In one run on a busy disk, whose host was killed 2 s after 1 GB had been written, the import then took 7.6 s.
We guess that the standby had fallen behind, and now let it write as fast as a claim. That run was not repeated.

## The roofline of a standby with nothing
**It misses 5 s for 1 GB.** Every record must reach the importing host's replicas before the service opens.

| limit, computed | four replicas | six |
| --- | --- | --- |
| one disk of 1.2 GB/s for all hosts | 3.3 s | 5.0 s |
| a disk each, and 10 Gbit/s out of the importing host | 2.4 s | 4.0 s |
| the same with 1 Gbit/s | 24 s | 40 s |

Our runs were bound by the processor instead. Copying bytes was the daemons' largest item, at 15% of all samples, and ciphers and checksums together were 6%: a record is encoded into a page, a batch, a frame, and a message for each guardian.
Fewer copies might come near the first row. We did not try that, since following is a hundred times faster than the roofline itself.
