# Scans without phantoms, and values in order

## The problem
A service that had to list a warehouse kept its own index under one key, which every insert then locked. The values were in a hash table, and the lock table knows only single keys.

## Locks
Only the last was built.

| option | verdict, by reasoning |
| --- | --- |
| lock each key and the gap before it | a million locks for a million keys, and every insert looks up and locks its neighbour, also in a store that never scans |
| a second lock manager for ranges, reported through `OwnWaits` | its own queues, grants, heirs and reports, and each wait must be brought up to date before the detector asks |
| **a set of ranges for each transaction, and waits that are put in terms of keys** | the lock table and the detector do not change |

A scan waits for the shared lock of the first key that somebody is changing. A writer waits for a reserved key that the scanner holds. So heirs, the cap on queues and `locks_are_logged` all cover ranges with no new rule.
We thought the same of the detector, and [were wrong](bugs/cycle-behind-a-slow-scan.md): it must also hear of the queues that a writer has yet to join.

- **A wrong first idea** was to let a scan look only at other transactions' pending writes, which are in order already. An heir holds locks and has no writes, so a scan would have seen long work half done.
- A writer that takes its key first and then waits deadlocks with a scanner that goes on to update that key. One that waits first can be passed by new scans for ever. So it waits first once, and takes the key first after that.
- The ordered index of locked keys is made at a store's first scan. A write looks through the transactions that have ranges one by one, which will show with thousands of them at once.

A property test runs four transactions of scans, writes and adds, and replays each commit alone.

## Values
`BTreeMap<Bytes, Bytes>` once replayed three times slower than the hash table ([store.md](store.md)), since each comparison followed a pointer. Now a leaf packs up to 128 entries in 4 KiB, and the tree above it keeps short separators in its own nodes.
That also does away with the shards, and with the pause when one doubles.

`cargo bench --bench store`, on six cores of a crowded machine, with a million scattered entries of 32 bytes: each takes 44 bytes of resident memory, where it took 145 to 245. Six scans of them all took 90 to 109 ms, with the commit.

We guessed that packed leaves would need no help in replay, and were wrong. These are CPU seconds for the machine alone, with 3 million such entries. Each range is of three to six runs.

| | scattered redo | a checkpoint |
| --- | --- | --- |
| the hash table, sorted by shard | 0.8 to 1.1 | 0.8 to 1.0 |
| packed leaves, in the order of the log (one run) | 7.2 | 1.8 |
| and each 16 MiB sorted by key first | 2.1 to 2.6 | 1.7 to 2.6 |
| **and the last leaf remembered** | 1.7 to 1.9 | 0.7 to 0.9 |

So scattered redo still replays at half the old speed, and at a third with 136-byte entries. That is the price of order, and of a third of the memory.

A profile of 5 million scattered entries of 200 bytes later showed cache misses throughout: in reading each gathered entry, and in searching, moving and growing its leaf. These are three runs each, side by side on a crowded machine.

| what is gathered, as a share of the values | CPU seconds | peak memory, GB |
| --- | --- | --- |
| an eighth, as before | 8.5 to 10.0 | 1.28 |
| a quarter | 7.5 to 8.6 | 1.37 |
| **a quarter, and 64 entries read before any is applied** | 6.4 to 8.2 | 1.37 |
| half, and the same | 5.4 to 6.6 | 1.42 |

Half would add 50% to the peak of a store whose redo only overwrites, so we chose a quarter. That wins back a fifth, and not the old speed. Merging each leaf with its new entries in one pass was not tried.

## Large values
A value is a head under its own key, and pieces under reserved keys. So checkpoints and replay see only ordinary entries, and an append logs only its own bytes.

| option for a large write | verdict, by reasoning |
| --- | --- |
| write a piece, wait for the log, write the next | a handler that gives up midway commits half a value, and two parallel writes of one transaction mix |
| an append record of its own | like a counter's delta it cannot be applied twice, so checkpoints would need another rule |
| **change the transaction's view in one step, and let the redo follow** | the pieces share the value's memory while they wait |

100 MiB take 1.8 to 2.1 s. The four replicas log 8.1 bytes for each, where 4 is the least. The rest is most likely a checkpoint that the daemon asks for because the records have grown, although it frees nothing.
The daemon knows the store's live bytes, and could skip it. That was not tried, and nor was a store larger than memory.
