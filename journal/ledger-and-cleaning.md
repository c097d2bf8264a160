# The ledger, pulling and cleaning

*A puller now takes the snapshot first, and [the records afterwards](backfill.md).*

One disk holds four groups, each with 30 servers. Any of them may be dead for a week, a host may have 1 GB of state, and the
log must stop growing all the same.

## What is Raft's state machine?
| option (reasoned) | |
| --- | --- |
| the log itself, cut at the lowest tail | one dead or idle server pins the log of four hosts |
| the servers' states | guardians would have to run the servers, and a snapshot is 1 GB that must hold still while it is sent |
| **a ledger of which records matter, with the records left where they are** | a snapshot is small. Each replica needs an index in memory, with an entry for every live record |

A committed record never changes, so a puller can fetch it at any time and from anybody, and keep it through a crash or a change
of holder. The holder pins nothing; if it has dropped a record, the puller takes a newer ledger and lacks only the difference.
Only the last step, writing the snapshot, changes the puller's log, and a snapshot counts only when it is whole.

We set out to write three ways to catch up: for the gate, for a laggard and for an empty disk. They turned out to be one rule,
"take a log that ends at a greater position than yours". Our proof of it had a hole, which a review found: the present leader may
already count the entries that the puller gives up (`bugs.md`).

## When to clean
A pass copies the live records out of the oldest quarter of the segments. 20,000 forces of 200 bytes, a server that keeps its last
60 to 120 records, segments of 8 KiB, in memory:

| clean when garbage exceeds | records copied | bytes written, four disks | largest log, with spares |
| --- | --- | --- | --- |
| a quarter of what is live, and 1 segment | 4,860 | 32.1 MB | 11 segments |
| **what is live, and 3 segments** | 0 | 26.4 MB | 15 |
| three times what is live, and 3 segments | 0 | 25.3 MB | 21 |

Servers checkpoint when their records have doubled, so with this much slack a busy server's records die before the cleaner reaches
them. Only idle servers' records are copied. When the disk is short of space it cleans sooner, one segment at a time, and only
once the last is back in use: a pass takes room before it frees any.

Pulling and cleaning share one pace: steps of 512 KiB, two unsynced at most, 100 MB a second. A commit's fsync therefore carries
little more than a megabyte of their data. In one run of `cargo bench --bench bulk`, on a
machine that was busy with other work, a host with 1 GB of files restarted in 2.9 s and was rebuilt in 15.5 s, while the p99 of its
guardians' commits went from 19 ms to 26 ms. With 1 GB in five million rows it took 7.1 s and 17.4 s.

## Recovery starts in the middle
Once segments are released, replay meets entries before it meets any snapshot, and they still hold live records.

| option (reasoned) | |
| --- | --- |
| save the index with each snapshot | a snapshot grows with the state |
| index every record seen; the last of a name wins | an entry that Raft dropped may bear the name of a committed record |
| **each frame says how far its group had applied** | a few bytes a frame, and replay runs the ordinary code |

Two things follow that are easy to miss, and each has a test. Before segments are released, every group writes a frame, or recovery
would stop at an older ledger whose records are gone. And entries that are not yet applied are written again after each snapshot and
at each start. We had missed the second half of that.
