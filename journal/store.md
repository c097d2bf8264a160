# The store's redo and checkpoints

## The problem
A service author should write no recovery code. So the store must keep any state through a crash, keep the log short,
take a 100 MB transaction, and bring back 1 GB within 10 s, and none of that may hold up a small commit. Its only disk is
the host's shared log, where every byte is written four times and is in everybody's way.

The timings here come from a 32-core machine that other builds and clusters were using, with 15 to 90 runnable processes.
Compare them within a row. `cargo bench --bench bulk` repeats those with real processes.

## Redo only
Writes stay private to their transaction until it commits, so there is no undo, and an abort writes nothing. Small redo
is one record, sent in the same socket write as the ballot. Replay needs no commit records either: the daemon says of each
record whether its transaction aborted or is in doubt.

## Large transactions
Small commits at 500 a second to another service of the same host, during three uploads of 100 MB, with checkpoints off.
Two rounds, the second on a busier machine:

| redo goes to the log | p99 before, ms | p99 during, ms | 300 MB took, s |
| --- | --- | --- | --- |
| all at the vote | 19, 24 | **255, 373** | 8.7, 7.8 |
| 700 KiB a force | 12, 31 | 26, 43 | 5.4, 10.6 |
| **256 KiB a force** | 7, 19 | 17, 49 | 4.3, 14.7 |
| 64 KiB a force | 8, 27 | 14, 30 | 5.7, 17.2 |

Pacing matters tenfold, and the size of the step hardly shows through the noise. We took 256 KiB by reasoning: with
fsyncs of 5 ms it still moves 50 MB a second, where 64 KiB would move 13. A store has one such force in flight, and its
large transactions and its checkpoint take turns at it. Dumping at the vote would also put the whole transfer inside the
3 s that the root allows for votes.

A batch is written when it is full, and one entry is at most 512 KiB, so a batch always fits one record. That made the
code for splitting records unnecessary.

## Checkpoints
| option (reasoned, not built, but for the last) | why not |
| --- | --- |
| stop and copy | 1 GB is 15 s or more of replication |
| fork, or a persistent map | a second process or slower writes, and up to twice the memory |
| a version on every key, highest wins | 8 bytes a key, and tombstones that must be kept and checkpointed |
| **fuzzy chunks, and redo wins** | chosen: no cost outside the checkpoint itself |

A chunk holds committed values, so it can be *older* than redo that lies before it in the log: the redo of a transaction
that had voted and not yet ended. Plain replay in log order is therefore wrong. Instead a chunk only fills in keys that no
committed redo has touched, deletes included.

The first plan was to move the tail to the oldest undecided record, and nothing more. On paper that fails. T deletes a
key and votes; U votes; a checkpoint copies the key; T commits; a second checkpoint moves the tail to U's record. Now T's
delete is gone, the first checkpoint's chunk is still there, and the key comes back. Tagging chunks with their checkpoint
would cure it. Waiting is simpler: a checkpoint starts copying only when its new tail can be above every earlier chunk. A
transaction that delays it would have pinned the tail anyway.

A checkpoint's first chunk names its base, so that one which a crash has cut short [can be resumed](bugs/checkpoint-cut-short.md).

A property test runs three transactions, checkpoints and crashes at random, and recovers a copy after every step. Each
rule was taken out in turn to see that the test notices:

| without | cases that passed before one failed |
| --- | --- |
| redo wins over chunks | 22 |
| deletes are remembered during replay | 0 |
| waiting for the tail to clear earlier chunks | 85 |
| the tail stays below undecided redo | 0 |

## The table
A B-tree seemed the obvious home for the values, since a checkpoint needs a cursor that survives changes. It was a wrong
guess. The machine alone, with 5 million scattered rows of 200 bytes:

| | fill | replay redo | replay half chunks, half redo | replay chunks | drop |
| --- | --- | --- | --- | --- | --- |
| `BTreeMap` | 16.7 s | **11.3 s** | 7.7 s | 1.4 s | 4.5 s |
| `IndexMap` | 11.6 s | 3.7 s | 3.5 s | 3.3 s | 1.3 s |

Each comparison in the tree follows a pointer to a key. `IndexMap` is a hash table whose order does not depend on the hash,
so the simulator stays deterministic, and walking it backwards is a cursor that no delete can slip a key past. The price:
when it doubles, that one service stops, for 15 ms at 230,000 keys and 210 ms at 3.7 million.

So the table is now 256 of them, chosen by a fixed hash of the key. Filling it with 4 million small rows on a busy machine,
and taking for each insert the quickest of three runs, the longest took 1.3 ms where one table took 399, and all together
1.3 s instead of 1.5. The pause still grows with the table, at that 256th. A table that moves a few keys with every insert would
have none, but gives a checkpoint no cursor.

## A host with 1 GB
From the fault until a transaction has read the data, on five hosts, with small commits running on two of its guardians.
The targets are 10 s and 60 s.

| three runs | restart, s | rebuild from an empty disk, s | others' p99 in the rebuild, ms |
| --- | --- | --- | --- |
| 10 files | 2.3, 2.7, 4.3 | 14.0, 15.5, 14.9 | 25, 17, 94 |
| 5 million rows | 7.6, **11.2**, 8.5 | 18.6, 18.4, 18.2 | 9, 88, 19 |

With nothing else going on, the same commits had a p99 of 7, 16 and 11 ms, and during the ten uploads, with their
checkpoints, 18, 32 and 71 ms. Whether a rebuild at most doubles the others' p99 needs a quiet machine to tell.

Rows missed the target for a restart in one run. With direct I/O, on a quiet machine, files took 3.3 s and rows **10.2 s**. We blamed
cache misses in the replay, and were only partly right. Threads' CPU, second by second, showed 1.5 s for the daemon and about 3 s for
the replay. But first the bench's service, which outlives its daemon, spends **6 s freeing its old values** with the system's allocator. A service
that is started afresh has none.

| on a busy machine, side by side | 6 million entries replayed alone, s | the restart, s |
| --- | --- | --- |
| in the order of the log | 6.2, 6.1 | 13.2, 11.2 |
| keys and values allocated, and then sorted by shard | 9.3, 7.0, against 8.0, 8.3 | |
| **their bytes sorted by shard** | 3.6, 3.6, applied 128 MB at a time | 13.2, 9.2, one shard after each page |
| and the old values freed by another thread | | 16.2 |

The thread probably fights the replay for the allocator, so we left it out. Values in slabs would be freed at once, and are not built.
