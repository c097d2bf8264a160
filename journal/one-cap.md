# One cap, and a slow start with one variable

> The slow start was replaced by [one window](one-window.md). The cap stands, and now has [a line](lines.md).

## The problem
Overload control had twelve mechanisms, 1,726 lines and 69 constants, and reached into the transaction table and the detector. After [the commit was rebuilt](one-force.md), three of its tests failed:
hot keys took seconds to recover from a pause, owners past the keys' limit waited over a second for a first answer, and cycles were late on slow processors with no load at all.

All figures are from the simulator. Those of the options are single runs with seed 1.

## The cap for owners that cannot yield
16 hosts, 2,400 a second for 6 s, a tail of 8 ms, two retries, and one host paused for 500 ms. "Lost" is of 14,544, 4 s after the load ended. The p99 is of the last second.

| | lost | p99, ms |
| --- | --- | --- |
| thrashing signs and holds, as before | 0 | 1,902 |
| no cap, except at a lock that is 1.5 s behind | 5,726 | 4,622 |
| a cap of 2, once the queue has stood for 1 s | 5,133 | 4,587 |
| the same after 300 ms | 4,246 | 4,760 |
| the same, only for blockers | 5,411 | 4,401 |
| a cap of 2 after 50 ms | 379 | 2,340 |
| 2 at once, only where a blocker has lately come | 4,326 | 4,634 |
| 2 at once | 139 | 64 |
| 3 at once | 133 | 56 |
| 4 at once, and 2 after 50 ms | 184 | 52 |
| that, and two more places for retries | 498 | 3,124 |
| that without those places, and whoever has waited goes first | 122 | 56 |
| 3 at once, but never for a transaction's first call; waiters first | 175 | 54 |
| **3 for a second, once a later call has found 4; waiters first** | 228 | 68 |

We had guessed that a grace period, as in CoDel, would spare short stalls. It does not: within 300 ms the jam has reached so many lukewarm keys that the cap no longer ends it.
A plain cap of 3 is best here, but it would refuse a crowd that wants one key and holds nothing else, and a convoy as it drains. Those harm nobody, and the documents promise to keep them. So we took the last row.
Its price was [that a stall turned owners away](bugs/stall-refuses-owners-without-retries.md), until those were [paced](pacing-owners.md). The mark of a blocker stays: without it p99 of the mix below was 74 ms in place of 69, and the watch of silent hosts uses it.

### Draining convoys
The last row did refuse a convoy as it drained, if its members had each made an earlier call. An independent check found that. An earlier call says that a waiter holds a lock, but not that anybody wants it.
The marks `BLOCKER` and `WAITED` do say so. We tried six places to look for one in the last 4 s. "Lost" is for seeds 1 to 3 of
`sim-load --no-overheads --hosts 16 --rate 2400 --seconds 3 --tail-ms 8 --fault pause@1s+500ms:3 --retries 0`, and the tests are those of hot keys in `dev/sim/tests/load.rs`.

| whose marks count | lost | tests |
| --- | --- | --- |
| none is needed, as before | 414, 583, 291 | pass |
| those who must wait at this lock | | three fail |
| those who find it free | | two fail |
| those who find it free, or with under two turns | | two fail |
| all who ask for this lock | 591, 759, 285 | passed, and then one failed after unrelated changes: 89% prompt, where 90% must be |
| all who ask for any busy lock of the server | 579, 533, 292 | pass |
| **all who ask the server for any lock** | 414, 583, 291 | pass |

We had guessed that each lock could tell for itself. But a lukewarm key sees no mark before a stall, and its queue has spread by the time that it does.
The last row costs nothing, but by itself it spares a convoy only on a server with no other contention. So a queue that was already long at the lock's first hand-over is spared too, until a marked transaction joins it.
A convoy can still lose members on a contended server, if its lock had changed hands in the seconds before.

## The slowest 1% of a healthy fleet
40 hosts of 30 services at 6,000 a second for 3 s. The tail of 8 ms puts the hottest keys near their limit.

| | refusals of 17,866 | p99, ms | p99.9 | share of the slowest 1% that retried |
| --- | --- | --- | --- | --- |
| before | 775 | 84 | 339 | 96% |
| a short pause for young retries | 743 | 69 | 161 | 90% |
| that, and whoever has waited goes first | 748 | 67 | 136 | 88% |
| both, and no pause in the owner either | 1,340 | 72 | 415 | 89% |
| the short pause, and retries go first | 1,093 | 99 | 430 | 77% |
| the short pause, and one more place for retries | 735 | 74 | 140 | 81% |
| the same with four more | 4,254 | 2,136 | 3,007 | 100% |
| the old pause, and a cap of 6 for a queue's first 100 ms | 142 | 94 | 173 | 24% |

So the pause no longer decides p99: with less of it, p99 is worse. Most of the slowest have still been refused, but they take longer if they queue instead. What is left is the time for which a hot lock is held.

## The slow start
The old one had meters of demand and commits, a tolerated round trip, and 23 constants. The new one has an interval between begins. These are the commits of 48 hosts that are offered 150 a second for 6 s on 12,000 packets a second,
and the commits a second of six hosts on 4,000 packets, half a minute after a cut, when 100 are offered.

| each row adds to the one before | 48 hosts | six hosts |
| --- | --- | --- |
| the old slow start | 655 | 112 |
| the interval is the cube of the queueing delay, and decays | 195 | 13 |
| requests to guardians are repeated only after three measured round trips | 717 | 37 |
| a late round trip counts for three times the one before, not once | 499 | 53 |
| a slower decay, and after a jam the interval grows until the queue has gone | 922 | 114 |

The cube alone settles where the queue stands. A late transaction took up to 380 packets, against about 20 for a prompt one, so that state keeps itself up. The measured timeout by itself also ended the late cycles on slow processors.
With the last row, 48 hosts never recovered from a cut, until rounds in which no round trip had ended stopped counting as good ones.

The cube needs no tolerance for slow links, which ended [one known issue](bugs/rare-slow-round-trips-cost-commits.md). It does not end [rushes](bugs/cycles-in-a-rush.md) and [herds](bugs/herd-jams-a-narrow-network.md):
what begins before the first late round trip is already seconds of work.

## Old and new
The module, its glue in the host and the cap have 1,150 lines without tests, and 46 constants.

`sim-load --drain 6` without overheads, with seeds 1 and 2. The old build is `867efd1f`. "Lost" had not committed by the end.

| arguments | old: lost | p99, ms | new: lost | p99, ms |
| --- | --- | --- | --- | --- |
| `--hosts 40 --services 30 --rate 6000 --seconds 3` | 0, 0 | 22.1, 20.8 | 0, 0 | 21.8, 20.6 |
| the same, `--tail-ms 8` | 0, 0 | 84, 71 | 0, 0 | 71, 65 |
| `--hosts 16 --rate 2400 --seconds 5 --tail-ms 8 --fault pause@1s+500ms:3` | 0, 0 | 817, 875 | 0, 0 | 682, 846 |
| the same, `--retries 0` | 0.6%, 1.7% | 3,642, 3,635 | **3.9%, 7.4%** | 434, 553 |
| `--rate 600 --seconds 12 --round-trip-ms 4 --fsync-ms 2 --retries 0` | 1.2%, 3.4% | 3,564, 3,096 | 2.0%, 1.5% | 97, 96 |
| `--rate 600 --seconds 7 --cpu-us 100 --hottest-rate 10 --bursts 6:1s/4s` | 0, 0 | 4,431, 4,360 | 0, 0 | 4,874, 4,354 |
| `--hosts 16 --rate 1200 --seconds 5 --slow-cpu-us 400` | 57%, 52% | 7,890, 7,857 | 52%, 44% | 9,491, 8,765 |
| `--hosts 48 --services 2 --rate 150 --seconds 6 --hottest-rate 5 --packets 12000` | 0, 0 | 3,914, 3,772 | 0, 0 | 2,425, 2,730 |

## What it does not cure
`--hosts 200 --services 2 --cores 4 --cpu-us 20 --rate 300 --seconds 40 --ramp 6 --bursts 4:10s/30s` does not recover from its rush, as before. About 200 a second commit, beside 1,800 refusals at locks.
Two changes did not help, and were not kept: fewer turns for the backlog in a wide fleet, and refusing an expired request at its turn instead of at the end of an epoch.
