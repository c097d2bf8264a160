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

A scan waits for the shared lock of the first key that somebody is changing. A writer waits for a reserved key that the scanner holds. So the detector, heirs, the cap on queues and `locks_are_logged` all cover ranges with no new rule.

- **A wrong first idea** was to let a scan look only at other transactions' pending writes, which are in order already. An heir holds locks and has no writes, so a scan would have seen long work half done.
- A writer that takes its key first and then waits deadlocks with a scanner that goes on to update that key. One that waits first can be passed by new scans for ever. So it waits first once, and takes the key first after that.
- The ordered index of locked keys is made at a store's first scan. A write looks through the transactions that have ranges one by one, which will show with thousands of them at once.

A property test runs four transactions of scans, writes and adds, and replays each commit alone.

## Values
`BTreeMap<Bytes, Bytes>` once replayed three times slower than the hash table ([store.md](store.md)), since each comparison followed a pointer. Now a leaf packs up to 128 entries in 4 KiB, and the tree above it keeps short separators in its own nodes.
That also does away with the shards, the sorting of replay by shard, and the pause when a shard doubles.
