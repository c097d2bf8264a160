# Paced links, and shorter holds of hot locks

## The problem
With the defaults a transaction costs 62 TCP segments at 40 hosts, and on small virtual machines packets are the limit. A hot lock is held for 3.5 round trips and a force, so whatever lengthens a round trip jams the hottest keys.

[The earlier remedy](one-force-on-vms.md#fewer-packets-while-they-queue) called a host *congested* when its round trips averaged 2 ms more than the quickest. Any jitter does that: with `--round-trip-ms 2,6` it took p50 from 32 to 42 ms.
It spaced a host's entries, but each still got answers of its own, and it slowed the holders of hot locks like all others.

## What was built
| | what it does | where |
| --- | --- | --- |
| watchers | A host where the transaction had to wait counts the replicas' words on the decision itself. They are [the learners](hot-locks.md#learners) again | `txn/watcher.rs`, `group/watchers.rs` |
| to all guardians | A contended transaction's entries also go to those that rest, so the quickest three of five answer | `replica/haste.rs`, `thrift.rs` |
| pacing | While a queue stands on a link, appends and answers of all groups share one packet in up to 4 ms. Returns are then proved first | `peers/pacing` |

### Why a watcher is safe
A watcher is a copy of the root, as that was when it proposed, which hears some acknowledgements and promises nothing. So it must count no more than the root would.

| rule | or else | planted bug |
| --- | --- | --- |
| A quorum of different replicas | | `watcher-hears-one-less`, `watcher-counts-a-word-twice` |
| A word leaves after the fsync | A power loss undoes the commit | `word-before-fsync` |
| All words name the same incarnations | A guardian speaks, loses its disk, and recovers from others that get the entry only later | `watcher-mixes-incarnations` |
| And the same checksum and epoch | A rolled-back root writes two entries for one place; a term comes up again with other members | `watcher-mixes-branches`, `watcher-mixes-epochs` |
| The entry has the transaction's term | The decision is void, although its entry commits | `watcher-takes-a-void-decision` |
| The watcher logs the watermark that the root will have | Nothing shows a restore of the root's group to before that commit | `watcher-sees-no-watermark` |
| Only in a fleet of protocol 12 | An old host drops the link | `watchers-before-the-upgrade` |

The commit that is sent in advance carries the news, and follows a backup's marker, like any message about a transaction. Checkpoints, delayed servers and pure readers have no watchers.
The simulator reaches watchers in two seeds of three, and the replicas' fuzzer has one that hears every word at once.

### When packets are the limit
| signal | |
| --- | --- |
| the mean round trip, less the quickest | Takes jitter for a queue |
| late timers, or the daemon's share of a core | Blind to a tunnel's thread, and trips on a host whose time is stolen, where pacing does harm |
| the time of a proof | Includes the pacing, which would then keep itself up |
| **the lower quartile of echoed timestamps, against its own lowest** | Jitter and stalls delay some packets, and a standing queue all. It sees any queue between two daemons' turns |

Only the last was built. It needs 32 round trips on a link, so it is slow on a link with few packets.

## Measurements
`amalgam bench`, release builds without LTO on 32 cores, three alternating runs with seeds 4410 to 4412. Under 2% of the CPU was withheld. None of the rows has the old remedy.

| `--hosts 12 --rate 1800 --round-trip-ms 2,10 --seconds 4` | p50, ms | p99, ms | segments |
| --- | --- | --- | --- |
| neither | 41, 41, 40 | 3,851, 4,274, 4,040 | 72, 73, 73 |
| only watchers | 40, 40, 39 | 3,444, 3,361, 3,503 | 72, 73, 74 |
| only to all guardians | 39, 38, 37 | 2,818, 2,957, 2,963 | 73, 76, 76 |
| **both** | 37, 37, 37 | 2,187, 1,831, 2,125 | 75, 75, 76 |
| both, with `machines_are_never_rolled_back` | 18, 18, 18 | 57, 63, 58 | 22 |

| 40 hosts of 30, 6,000 a second, 3 s | | p50, ms | p99, ms | segments |
| --- | --- | --- | --- | --- |
| on 20 cores, `--hottest-rate 10` | no pacing | 75, 46, 34 | 233, 129, 82 | 40, 42, 44 |
| | pacing | 67, 44, 44 | 175, 108, 103 | 27, 34, 33 |
| `--steal 4-7:20/2,20` | no pacing | 48, 38, 39 | 4,697, 3,608, 3,495 | 75, 73, 73 |
| | pacing | 60, 44, 34 | 5,845, 4,114, 2,749 | 78, 71, 72 |

In the last two rows the machine's cores were full: 6,000 a second at 170 commits a core-second takes 35. Pacing saved nothing there.

`sim-load --hosts 12 --services 10 --rate 1800 --seconds 3 --round-trip-ms 3 --tail-ms 10`, one seed, has a p99 of 1,057 ms with neither, 315 with watchers, 453 with all guardians, and 184 with both.

`sim-load --hosts 18 --services 10 --rate 2700 --round-trip-ms 1` needs 45 segments a transaction, and has a p50 of 6.4 ms. Here the network carries only 41, or 33. One seed each, of 2 or 3 s:

| p50, p99; segments | `--packets 110000` | `--packets 90000` |
| --- | --- | --- |
| no pacing | | 847, 3,504; 66, and 940 never commit |
| up to 8 ms, and contended work always passes | 135, 3,009; 54 | 372, 3,262; 54 |
| up to 8 ms, and it is not hurried | 34, 1,551; 27 | 37, 1,791; 28 |
| **up to 4 ms, and it passes unless the link is full** | 15, 219; 28 | 47, 2,257; 36 |
| up to 2 ms, and full from a queue of 1 ms | 14, 209; 33 | 52, 2,578; 36 |

## The roofline of the first table
These are the waits for which a lock is held, if it is taken in the first of two stages. A *hop* is one packet's way, 1.3 ms on average on that network.

| wait | hops with the defaults | with the setting | can it go? |
| --- | --- | --- | --- |
| the reply waits for its host's other replies | up to 1 ms | none | Only while such a reply is expected |
| the return's proof | 2 | 1 | No owner may see an unproved reply |
| the second stage's calls | 1 | 1 | Only if the owner sends a plan |
| their returns' proofs | 2 | 1 | As above |
| the decision's way to the replicas, and an fsync | 1 | 1 | No |
| their words, to the watcher | 1 | 1 | No |
| the root's commit | was 1 | was 1 | Gone |

So seven hops are left, or five, and a nested call adds three, or two. A proof is the third quickest of five two-hop paths, which takes 2.3 ms if packets do not meet. The hold could then be about 11 ms, of the 15 to 20 that the hottest key allows.
But a connection keeps its order, so one late packet holds up those behind it, and a copyset's links carry over 1,000 packets a second each. The measured p50 of 37 ms is about twice what independent packets would give. That is reasoned, and not traced.

**With the defaults, that row misses its goal of 250 ms by a factor of eight.**

Two more levers were tried on a later build, in three alternating runs of 3 s (seeds 4520 to 4522). The first had up to 16% of its CPU withheld.

| p99 in ms; segments | as built | TCP Reno in place of BBR | always paced at 2 ms |
| --- | --- | --- | --- |
| `--round-trip-ms 2,10` | 2,592, 1,642, 1,752; 73 | 1,986, 1,138, 1,871; 73 | with Reno, and not proved first: 5,963, 567, 2,155; 56 to 79 |
| `--steal 4-7:20/2,20` | did not end in 20 s, 3,940, 3,055; 72 | 3,004, 3,039, 3,114; 73 | 2,530, 2,623, 1,850; 46 |

Neither cures a row, and neither was kept. The last cell shows that the gauge misses a machine whose cores are full but whose daemons wake quickly: pacing there would save a third of the segments and an eighth of the CPU.
All these runs were made before extra packets depended on spare CPU.

## What we guessed wrong
- **That packets for hot locks always pay.** On simulated cores that were nearly full, they took 18% more CPU, and a slow spell's backlog lasted seconds longer. A host whose timers are late now spends none.
- **That contended work may always pass.** In a jam most work is retries, whose packets then keep the network full.
- **That a longer interval is safe for cool work.** The first holder of a hot lock has not waited, and is paced like any other. At 8 ms that jams the hottest keys.
- **That a quartile is enough against stalls.** One late packet holds up a hundred, which then come together. They now count as one.
- **That the old remedy only misfired on an uneven network.** It also thinned the packets there, and so hid that admission took the long delays for a full network. Admission now discounts them beside a calm link.

Bare acknowledgements were not attacked directly. Proving first removes the three that the words to a caller draw; the one after a commit stays.
