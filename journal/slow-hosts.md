# A host that cannot keep up

This replaces the rule of [stragglers](stragglers.md) on when such a host sheds its own owners. The rules are in [the core's notes](../crates/core/README.md#hosts-that-lag-corestragglers-replicalagsrs).

## The problem
With cool keys, the slowest few machines set a fleet's p99. On 56 machines of which two lost 65% of their CPU it was 9 to 10 s, where the bare pattern had 70 ms.
Such a host got more work than it could do, so its turns grew, and each transaction that needed it held its locks elsewhere for as long. Its guardians then [deposed it](bugs/starved-host-is-deposed-again-and-again.md).

Most of its work is not its own. In a profile of a starved loop that already rested as a guardian, the other groups' entries still took about 55%: 26% to apply them, 6% to write them, and the rest to read and decode them.

## What was built
| name | rule |
| --- | --- |
| rows | A host that lags far more than its callers and callees says so, on packets that leave anyway |
| spare | Its callees prove their returns first, and its wards wake it last |
| patience | Repeats, hedges, checks and elections allow for its lag. A poll no longer cancels its trial election |
| no shedding | It holds its own owners back only if locks refuse a quarter of its tries, where a twentieth was enough |
| defer | While it has no time to spare, its wards keep its entries |
| cutoff | While a queue stands all the same, younger transactions wait before they begin |
| herd | After an outage, the cutoff begins where the outage did |

## On one machine
`amalgam bench` with 12 hosts at 480 a second on seven idle cores, and round trips of 2 to 6 ms. One daemon is stopped and continued, in stops with a median of 10 ms and a p99 of 100, so that it runs for a share of the time.
A third of all transactions need it. Cells are p99 in ms over six seeds: the median, and the range. Every history passed the checker. The builds had no LTO.

| an early build | a share of 7% | its bystanders | 4% | its bystanders |
| --- | --- | --- | --- | --- |
| none | 876, 388 to 1,382 | 228 | 11,900, 10,286 to 12,697 | 4,516 |
| rows and spare | 790, 419 to 1,025 | 268 | 11,887, 10,685 to 12,554 | 4,550 |
| and patience | 403, 301 to 726 | 157 | 11,220, 8,500 to 11,803 | 5,904 |
| and a cutoff, with a target of 20 ms | 485, 345 to 874 | 200 | 8,634, 6,361 to 9,561 | 1,886 |

At 7% the host can keep up, and a cutoff only costs. At 4% it does about half of what it is asked, and only the cutoff helps. Patience alone then makes it worse for bystanders, since a takeover would free their locks.

A later build had the others' savings too, and a target of 30 ms. Its host ran for 4.8% of the time:

| | p99 | its bystanders' | depositions in all six runs |
| --- | --- | --- | --- |
| no rows | 10,981, 7,201 to 11,152 | 4,978 | 26 |
| all but defer | 3,102, 814 to 5,135 | 955 | 1 |
| all but the cutoff | 1,111, 596 to 1,623 | 489 | 1 |
| all | 1,395, 899 to 3,477 | 581 | 3 |

**So deferring gains most.** The build that was merged, with more savings still, then compared the cutoff's target and the time for which the queue must stand:

| target and time, ms | 4.8% | its bystanders | 3.3% | its bystanders |
| --- | --- | --- | --- | --- |
| **30 and 300** | **861,** 547 to 1,755 | **368,** 202 to 786 | 9,273 | **2,095,** 1,931 to 6,930 |
| 40 and 600 | 768, 635 to 2,809 | 310 | 9,163 | 3,241 |
| 60 and 600 | 873, 505 to 2,268 | 363 | 9,542 | 3,043 |
| no cutoff | 758, 665 to 2,609 | 287 | 10,635 | 4,879 |

The goals at 4.8% were 1 s and 450 ms. The host was still deposed about once in a run, and was closed for up to 446 ms.

The final build, at 4.8%, on a noisier machine:

| | p99 | its bystanders' |
| --- | --- | --- |
| 12 s | 874, 627 to 1,686 | 353, 213 to 710 |
| 30 s | 1,448, 756 to 7,560 | 661, 299 to 2,896 |

**So it meets the goals for 12 s, and misses them for 30.** The worst run of each met the most noise. A deferred guardian must catch up in the end, which may be why the longer runs are worse. We did not trace that.

## On 56 machines
Three cores and one host each, 8,400 a second for 10 s, cool keys. Each cell is one run: p99 in ms, and that of those who touch none of the three slowest hosts.
The machines' own noise changed from minute to minute, and some lost half of their CPU without our help. So a difference under two times shows nothing.

| | two lose 65% more | one loses 75% more |
| --- | --- | --- |
| the bare pattern | 70; 74 | 64 |
| none | 9,235 and 5,238; 9,967 and 370 | 4,934 and 437; in a calm minute 223 and 206 |
| spare and patience | 524 and 386; 4,656 and 205 | |
| those, defer and cutoff | 4,232 and 345 | 3,179 and 315 |
| all but defer, and never any shedding | 1,227 and 469 | 176 and 133, in that calm minute |
| all, and never any shedding | **384 and 298** | 194 and 167, likewise |

One more round with two that lose 65%, on the build that was merged first:

| | p99 | bystanders' | begins that were delayed |
| --- | --- | --- | --- |
| no rows | 5,328 | 959 | 4,871 |
| all but defer | 3,407 | 592 | 5,858 |
| all but herd | 2,049 | 512 | 2,465 |
| and a straggler's window of 256, for 128 | **554** | **311** | none |

The slowest were again a slow host's own owners, so the wider window was taken. A second round of the last two rows gave 625 and 479.

## In the simulator
| `amalgam sim-load`; p99 in ms | all | bystanders |
| --- | --- | --- |
| 18 hosts at 1,800 a second. One needs 90 µs a message for 25, and loses 30% | 3,208 | 746 |
| rows and spare | 269 | 116 |
| and patience | 245 | 101 |
| that host needs 200 µs: all but the cutoff | 10,800 | 4,322 |
| with a cutoff whose target is 30 ms; 20; 12 | 3,585; 3,714; 4,304 | 578; 381; 222 |
| 36 hosts at 5,400 a second, one cut off for 5 s; the second after that: none | 4,305 | 1,484 |
| all but herd, two seeds | 2,625; 2,632 | 1,341; 1,954 |
| all | 2,288; 1,948 | 885; 777 |

In the first five rows a turn's messages left at its end, as a daemon's do. The simulator charges for messages and not for entries, so it cannot show what defer gains.

## What we guessed wrong
- **We blamed the cutoff for the 4 s on real machines.** Its counter showed that it had never begun. The slowest 1% were the slow host's own owners, who waited 4 s to begin.
  Its tries are slow, so locks refused a twentieth of them even with cool keys. That was the old sign to shed its owners, and with fewer commits the sign stayed on. The counters fit this, and the next runs without shedding had no such tail unless the host was truly full.
  But where keys are hot, no shedding at all cost an eighth of the commits (8,842 for 10,121, in the case *swamped*). So the rule stays, with a higher bar.
- **The queue is often not in the loop.** A machine whose owners had a p50 of 300 ms lagged by under 20 ms, and its shortest turns took 5 to 20. Its 30 services waited for cores, five at a time. Such a host does keep up, and gains from long turns. So the target is 30 ms, though bystanders would like 12.
- **At first every host that lagged said so.** In a rush that swamps 96 hosts, the rows then cost 15% of the commits, and half of the cycles that had been broken in time. Now calls and returns carry the lag, only a host that is alone with it makes a row, and a host that lags passes none on. That rush now sends no row.
- **Rows were cheap, we thought.** With ten starved hosts among 400 simulated ones, they were 13 messages for each transaction. Now only cutoffs are passed on, in at most 300 messages a second from each host, which is two for each transaction. That case was not run again.
- **A host without transactions made no row,** which is just the state of one that is deposed and swamped.
- **Those who waited for a cutoff pinged its host whenever its row was old,** once in each round trip. A story with no delay on its links never ended.

## Other options (reasoned)
- **A count of transactions as the cutoff's measure** would throttle a host whose transactions are merely long. The length of its turns has a known normal value.
- **A ward that skips its trial election** reopens sooner, but one that reaches only the guardian that leads would depose that again and again.
- **Sending all of a slow host's traffic through a neighbour** would leave it five links. It needs a tunnel that keeps each link's order, losses and identity.

## What it costs
- A host that dies while it lags strands its locks for up to 200 ms longer. A story holds that under 450 ms.
- A deferred guardian is up to 2 MiB of log behind in each group, or must pull the ledger. Every commit is still on four disks. If two other replicas of such a group fail, decisions wait 200 ms, and until it has caught up.
  Deferring only moves work, until the guardian pulls. Runs of 10 to 12 s end before that, so they show the best case.
- A cutoff costs each transaction that it holds back one try. Ages are read off their birth hosts' clocks, so one that is ahead waits longer.

## What stands in the way
- **A slow machine's other processes.** On a machine that has about one core left, the daemon's loop gets a quarter to a half of that. The tunnel, the services and the disk's threads take the rest, and each of a transaction's wake-ups there waits for a core.
  Its own owners then have a p50 of 140 to 230 ms while it keeps up. So p99 is at best five times the bare pattern's, and the goal was three.
- **Bystanders wait for those holders' locks.** Only a holder that yields would help them, and promise 3 forbids that.
- **A host that is truly full** delays all who need it without bound. Nothing can go elsewhere.
