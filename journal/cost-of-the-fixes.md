# What the fixes for correctness cost

> The commit that was measured here [has been replaced](one-force.md).

Each bug's file says what its fix costs in kind. This page has the measurements, against `7223469`.

## Speed
These are alternating runs of `amalgam bench`, with release builds of `7223469` ("before") and `fdd8b2ee`, on a virtual machine with 32 cores that ran nothing else. The three runs of each are given in their order, and none is left out.
Every run passed its check. "The setting" is `machines_are_never_set_back`, which `bench` turns on with `--machines-are-never-set-back`. In each round its runs came after those with the defaults.

| | build | p50, ms | p99, ms | commits per core-second | tries turned away, % | never committed | TCP segments a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--hosts 8 --rate 3000 --seconds 10 --ordered` | before | 3.9, 3.7, 3.4 | 8.0, 7.2, 6.5 | 601, 617, 642 | under 0.01 | 0, 0, 0 | 16 |
| | the defaults | 27, 30, 26 | 2,710, 4,450, 2,440 | 313, 297, 313 | 16, 18, 15 | 7, 4, 3 | 50 |
| | the setting | 6.4, 6.5, 6.3 | 14, 14, 14 | 428, 421, 436 | 0.06, 0.07, 0.05 | 0, 0, 0 | 36 |
| `--hosts 40 --rate 6000 --seconds 8 --warm-up 3` | before | 4.6, 3.4, 3.3 | 29, 7.0, 6.5 | 444, 478, 495 | 0.24, 0.03, 0.03 | 0, 0, 0 | 16 |
| | the defaults | 150, 290, 104 | 18,240, 19,860, 18,370 | 134, 134, 139 | 46, 50, 49 | 0, 0, 0 | 104 to 105 |
| | the setting | 9.9, 9.0, 8.2 | 28, 24, 24 | 326, 334, 341 | 0.51, 0.42, 0.48 | 0, 0, 0 | 35 |

A try is turned away when it ends as `overload`. With its warm-up, a run has 33,008 transactions on 8 hosts and 66,084 on 40, and each may be tried 17 times.
The machine's host was busy at times. Its cores waited for the host's for 17, 1.3 and 0.4 s in all in the rounds of `7223469`, which took 24 to 25 s each, and for 16, 27 and 7 s in those of `fdd8b2ee`, which took 69 to 71 s.

**With the defaults, p50 is about 7 times as long as before on 8 hosts, and about 44 times on 40,** by the median of the three runs. A core commits half as much on 8 hosts, and a little over a quarter as much on 40.
**In every run on 8 hosts a few transactions never committed.** With the setting all committed, p50 is 1.8 and 2.6 times as long as before, and a core commits about 30% less.

### Older runs: pledges
This table and all those below it are older, and their builds lack later fixes.
`amalgam bench`, release builds of `7223469` and `26030a2` in turn, on a virtual machine with 32 cores that ran nothing else. The three runs of each are given in their order. Every run passed its check.
Its host was busy at times, most of all in the first run of `7223469` and the third of `26030a2`. Later fixes are not in these figures. "The setting" is `machines_are_never_set_back`.

| | build | p50, ms | p99, ms | commits per core-second | TCP segments a transaction |
| --- | --- | --- | --- | --- | --- |
| `--hosts 8 --rate 3000 --seconds 10 --ordered` | before | 3.6, 3.4, 3.1 | 6.9, 6.5, 6.1 | 618, 660, 694 | 16 |
| | the defaults | 19, 18, 20 | 474, 229, 500 | 339, 346, 330 | 50 to 53 |
| | the setting | 5.5, 5.1, 6.0 | 11, 11, 13 | 468, 486, 448 | 35 to 36 |
| `--hosts 8 --rate 1200 --seconds 8 --round-trip-ms 1.5 --fsync-ms 0.5` | before | 8.9, 8.6, 8.4 | 21, 19, 19 | 363, 377, 403 | 16 |
| | the defaults | 48, 107, 47 | 8,430, 10,760, 8,510 | 141, 137, 141 | 74 to 80 |
| `--hosts 40 --rate 6000 --seconds 8 --warm-up 3` | before | 12, 3.1, 3.2 | 42, 6.1, 6.5 | 444, 539, 517 | 16 |
| | the defaults | 60, 44, 172 | 10,080, 7,800, 16,410 | 187, 203, 162 | 77 to 81 |
| | the setting | 6.9, 4.2, 6.3 | 20, 11, 19 | 352, 374, 354 | 33 to 35 |
| `--hosts 8 --rate 15000 --seconds 6 --ordered` | before | 2,050, 6.7, 8.6 | 24,240, 16, 23 | 787, 1181, 1141 | 9 to 10 |
| | the defaults | 44, 41, 91 | 5,690, 5,170, 13,230 | 826, 847, 601 | 14 to 18 |

**[Pledges](bugs/set-back-forgets-what-was-not-logged.md) are by far the dearest fix.** With the defaults the median is five times as long or more, and locks are held for so long that the hottest keys are past their limit
at the brief's 150 transactions a second for each host. A quarter to two fifths of all tries are then turned away as `overload`, and their owners wait for seconds. One transaction of one run never committed.
The fix stays, since without it one reverted machine loses commits.

### Older runs: the mirror, and a pledge for every call
The same, for `bc0829a9` and `0a941c9a`. Between them came [the mirror of each force](bugs/last-page-of-three-logs.md), [a pledge for every call and return](bugs/set-back-host-forgets-a-first-call.md) and
[the end of holds in chronic thrashing](bugs/holds-fed-the-thrashing.md), which were not measured apart. The machine's host was busy in the first two runs of `bc0829a9`.

| | build | p50, ms | p99, ms | commits per core-second | tries turned away |
| --- | --- | --- | --- | --- | --- |
| `--hosts 8 --rate 3000 --seconds 10 --ordered` | before | 21, 21, 20 | 1,050, 943, 647 | 323, 332, 336 | 10 to 11% |
| | after | 29, 26, 24 | 4,410, 2,460, 1,830 | 307, 323, 330 | 13 to 17% |
| the same, with the setting | before | 6.3, 5.9, 5.8 | 13, 12, 12 | 431, 450, 445 | under 0.1% |
| | after | 6.5, 6.8, 6.0 | 14, 16, 13 | 427, 417, 446 | under 0.1% |
| `--hosts 40 --rate 6000 --seconds 8 --warm-up 3` | before | 109, 150, 38 | 13,130, 13,300, 6,770 | 162, 162, 200 | 26 to 41% |
| | after | 115, 135, 114 | 18,320, 18,930, 18,980 | 136, 140, 138 | 49 to 50% |
| the same, with the setting | before | 8.4, 5.1, 4.5 | 25, 16, 10 | 359, 348, 351 | under 0.3% |
| | after | 9.6, 8.1, 8.9 | 29, 22, 26 | 341, 339, 350 | under 0.8% |

So with the defaults the hottest keys are further past their limit. With the setting the mirror shows most where 40 hosts share one disk.

### Older runs: before pledges
The same, for `7223469` and `1cb8555`.

| | build | p50, ms | p99, ms | commits per core-second | TCP segments a transaction |
| --- | --- | --- | --- | --- | --- |
| `--hosts 8 --rate 3000 --seconds 10 --ordered` | before | 3.9, 3.5, 3.5 | 75, 7.0, 12 | 597, 640, 629 | 16 |
| | after | 6.0, 5.6, 6.0 | 13, 12, 20 | 446, 458, 448 | 35 to 36 |
| `--hosts 8 --rate 1200 --seconds 8 --round-trip-ms 1.5 --fsync-ms 0.5` | before | 9.1, 8.8, 8.9 | 21, 20, 23 | 339, 373, 353 | 16 |
| | after | 14, 14, 15 | 36, 34, 55 | 270, 277, 245 | 34 to 35 |
| `--hosts 40 --rate 6000 --seconds 8 --warm-up 3` | before | 3.5, 3.5, 4.1 | 7.7, 7.3, 22 | 474, 494, 461 | 16 |
| | after | 6.2, 6.8, 6.9 | 17, 25, 34 | 338, 338, 320 | 33 to 34 |
| `--hosts 8 --rate 15000 --seconds 6 --ordered` | before | 7.2, 7.4, 9.9 | 19, 18, 123 | 1142, 1144, 1071 | 9 to 10 |
| | after | 16, 16, 16 | 66, 69, 71 | 1065, 1064, 1045 | 10 to 11 |

So a transaction takes 1.5 to 2.2 times as long, and below the highest rate twice the packets and about 40% more processor time.

Simulation shows that nearly all of that was [the poll before each call](bugs/frozen-clock.md). These are single runs of `sim-load --hosts 16 --rate 2400 --seconds 8 --tail-ms 8`, made as that fix and
[the end of yielding](bugs/cycles-ended-as-conflict.md) were written. They give p50 and p99 in ms:

| | `7223469` | with `machines_never_freeze` | the defaults |
| --- | --- | --- | --- |
| as it is | 8, 24 | 8, 23 | 18, 50 |
| `--bursts 3:400ms/2s` | 9, 121 | 9, 105 | 23, 1,075 |
| `--hottest-rate 120` | 9, 83 | 9, 54 | 22, 6,872 |
| `--serial --fault kill@2s+1s:3` | 14, 799 | 14, 772 | 43, 5,567 |

**Hot keys give out sooner,** since locks are held for longer. In the last two rows they are past their limit with the defaults.

## Availability
| fault | before | now |
| --- | --- | --- |
| a power loss leaves one member of a group down | it went on after 1.5 s, and could lose a commit | it [waits](bugs/power-loss-with-a-host-down.md) for that host or the operator |
| a machine reboots beside a silent member, or a whole group does | it asked only its group | it needs [most of the fleet in reach](bugs/restored-host-revives-an-ended-epoch.md) |
| a host is replaced beside a dead guardian | it went on | it waits for that guardian or the operator |
| a birth group loses its majority during a commit | the owner could still be told of an abort | it hears `unknown`, and prepared branches wait |
| two bad disks beside a member that has rebooted and lags | it went on, with a false alert at times | it [waits for the operator](bugs/three-bad-disks-across-reboots.md) |
| a service is new to a database in PostgreSQL | it started | it needs [an operator's word](../docs/postgres.md) |
| two of five replicas are dead | the other three went on | with the defaults they [wait](bugs/three-of-five-replicas-wait.md) |
| a service in PostgreSQL moves while its former host is down | it moved on the operator's word | it [waits](bugs/postgres-predecessor-on-an-old-disk.md) until that host is back or removed |
| `add` or `reopen` in a fleet of odd size, with a majority of one host | it went on | it is [refused](bugs/restored-host-forgets-a-bid.md), and so it is while [replaced or removed hosts](bugs/replacement-made-up-a-majority.md) make up the majority |
| a disk is nearly full | it took entries | it needs [one segment more](bugs/log-ends-without-a-mirror.md) |
| a host falls silent while others wait for its locks | they were free after 0.1 s | after about 1 s |

## Formats
The log's format and the peers' protocol are both at version 7, and [all hosts upgrade at once](../docs/installing.md#upgrading-and-removing). The stores' checkpoints and the records of the
adapter for PostgreSQL have changed too. Each reads what the last version wrote, but there is no way back.

## The fixes after `f5844a5e`
Five alternating runs of `amalgam bench --hosts 8 --rate 3000 --seconds 10 --seed 5201`, on 32 idle cores (AMD EPYC), with release builds without LTO. Every history passed the checker.

| | `f5844a5e` | `2ed61448` |
| --- | --- | --- |
| p50, ms | 8.04, 7.96, 7.96, 7.65, 7.18 | 8.15, 8.32, 7.77, 7.39, 7.53 |
| p99, ms | 20.8, 22.1, 22.1, 19.9, 19.0 | 21.2, 24.2, 20.1, 19.1, 19.3 |
| daemons' CPU, µs a transaction | 2,364, 2,349, 2,354, 2,354, 2,315 | 2,381, 2,386, 2,364, 2,351, 2,344 |
| services' CPU, µs a transaction | 441, 452, 445, 445, 411 | 489, 495, 473, 453, 432 |

Latency did not change beyond the noise. All processes together take 1.4% more CPU, and the services 6%, probably since a store now notes which call read or wrote each key. The fixes were timed only together.

Three alternating runs of `cargo bench --bench postgres -- update` on the same kind of machine gave these keyed updates a second:

| | `f5844a5e` | `26be99c6` |
| --- | --- | --- |
| the adapter | 1,839, 1,944, 1,980 | 1,882, 1,850, 1,742 |
| the proxy | 1,716, 1,834, 1,775 | 1,839, 1,854, 1,748 |

The adapter's median is 5% lower, which is within the noise. Statements that name no key take up to three more round trips, and were not timed. Nor were the operator's commands. [Java's pool](java-pool.md) has its own figures.

### With logged readers and ordered parallel calls
Three alternating runs of the same kind, with seed 5302. Since `2ed61448` a reader's decision is logged, each force has an end mark, and stores order parallel calls. They were timed only together.

| | `f5844a5e` | `44a89bf2` |
| --- | --- | --- |
| p50, ms | 8.03, 8.46, 9.56 | 9.80, 9.50, 9.15 |
| p99, ms | 23.5, 24.2, 32.6 | 33.7, 32.1, 30.0 |
| daemons' CPU, µs a transaction | 2,363, 2,383, 2,412 | 2,419, 2,424, 2,411 |
| services' CPU, µs a transaction | 502, 515, 578 | 610, 622, 573 |

By the medians p50 is 12% longer and p99 a third, but the ranges overlap. All processes together take 4% more CPU.

### On a machine whose cores were withheld
Five alternating runs of the same kind, with seed 4101. The hypervisor withheld the cores for 84 to 299 s in all in each run, so both builds were overloaded, and **these runs cannot show a cost.** Every transaction committed in the end.

| | `f5844a5e` | `d64862be` |
| --- | --- | --- |
| cores withheld, s | 102, 179, 253, 84, 299 | 182, 163, 135, 84, 109 |
| p50, ms | 89, 4,410, 5,090, 68, 15,080 | 505, 342, 498, 54, 160 |
| p99, s | 10.6, 21.0, 31.9, 8.8, 35.9 | 22.3, 18.5, 16.8, 10.9, 13.5 |

### All the fixes together
Four alternating runs of the same kind, with seed 4202, on a machine whose cores were withheld for under 0.3 s in each run. Every history passed the checker.

| | `f5844a5e` | `a2bdb6de` |
| --- | --- | --- |
| p50, ms | 8.60, 8.55, 8.03, 8.36 | 8.57, 9.09, 8.27, 8.50 |
| p99, ms | 26.8, 26.3, 22.1, 23.3 | 24.0, 27.3, 23.9, 24.6 |
| daemons' CPU, µs a transaction | 2,385, 2,402, 2,377, 2,387 | 2,405, 2,432, 2,400, 2,411 |
| services' CPU, µs a transaction | 505, 523, 508, 507 | 588, 626, 568, 605 |

Latency did not change beyond the noise. All processes together take 3.6% more CPU: the daemons 1%, and the services 18%. No fix was timed alone.

Three alternating runs of `cargo bench --bench postgres -- update` gave these a second:

| | `f5844a5e` | `a2bdb6de` |
| --- | --- | --- |
| keyed updates by the adapter | 2,120, 2,113, 1,884 | 1,886, 1,650, 1,783 |
| by the proxy | 2,008, 1,978, 1,806 | 1,626, 1,493, 1,546 |
| calls with no SQL | 3,888, 5,632, 5,656 | 4,152, 3,432, 3,760 |

**By the medians the adapter does 16% fewer updates, and the proxy 22%.** Calls with no SQL are a third fewer. Which fixes cost that was not measured.
