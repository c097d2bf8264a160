# The benchmarks of 0.2.0

[The manual](../docs/benchmarks.md) has the current figures. `7223469` is an earlier build, whose commit did not survive a rollback.

Three alternating runs of the release builds of `7223469` and `41eba1dc`, with seed 921, on [one machine](../docs/benchmarks.md#machine-and-method). Times are in ms, and the targets in bold are missed.
The hypervisor withheld about 7% of the CPU in the first round, 2 to 3% in the second, and next to none in the third. Each log has four replicas (`--replicas 4`, or `REPLICAS=4`), unless the row says six.
The rows without a name in brackets ran `amalgam bench` for 5 s at 40 hosts and 3 s at 8, or `amalgam takeover --victims 1 --only cut`.

| | `7223469` | 0.2.0 | required |
| --- | --- | --- | --- |
| 40 hosts of 30, 6,000 a second: p50 | 11, 3.1, 3.0 | 76, 16, 8.1 | |
| p99 | 63, 12, 5.9 | 5,539, 1,473, 28 | **twice** |
| commits per core-second | 456, 527, 529 | 241, 258, 275 | **70%** |
| TCP segments a transaction | 16 | 57, 48, 45 | **46** |
| durable writes a second, each host | 278, 368, 379 | 520, 518, 597 | 800 |
| with six replicas: p50 | | 37, 17, 11 | |
| p99 | | 2,439, 817, 38 | **a fifth over four** |
| commits per core-second; segments | | 235, 247, 245; 65, 65, 63 | |
| fsyncs of 5 ms, 16 hosts, 2,400 a second (`slow`): p99 | 22, 24, 14 | 35, 20, 21 | 25, **missed in the first round** |
| one key, offered 1,500 (`hot:1500`): commits in the third second | 833, 938, 1,260 | 452, 411, 679 | **650** |
| 8 hosts, 3,000 a second: p50 | 3.4, 2.6, 2.2 | 4.8, 3.7, 3.8 | |
| p99 | 10, 5.0, 4.0 | 9.9, 8.5, 7.9 | |
| with six replicas: p50; p99 | | 5.4, 6.8, 4.5; 12, 15, 9.4 | |
| with `--serial`: p99 | 14, 7.2, 5.9 | 23, 30, 19 | **2.5 times** |
| each one chain (`deep`): p99 | 11, 8.8, 6.9 | 21, 20, 19 | 2.5 times, **missed in the third round** |
| 8 hosts, 14,000 a second (`top:14000`): p99 | 19, 16, 8.5 | 3,608, 1,886, 34 | **50** |
| a silent birth host's locks are free | 211, 187, 186 | 345, 284, 246 | 400 |
| bystanders' p99 in the worst second after that silence | 114, 34, 25 | 210, 304, 115 | |

**With a few percent of the CPU withheld, the hottest key is past its limit, and p99 is seconds.** [The journal](commit-roofline.md) says what limits the rest: wake-ups, and at 40 hosts the shared disk.
The journal also has first figures, from a busy machine, for [counters](counters.md), [scans](store-scans.md), [Python](python-store.md), [PostgreSQL](postgres-speed.md) and [backups](backups.md).

## 0.2.0 on many machines
**Every target for many machines is missed, or was not run.** These are single runs of [`scripts/series`](../dev/traces.md#a-whole-series) on 100 virtual machines of 8 cores, with release builds and the default settings.
The hypervisor withheld 10 to 13% of the CPU on average, and over half on the worst machine. The bare pattern had a p99 of 40 to 62 ms.
Twelve such machines already jam on the standard mix, and so does a model of the protocol in C. So these runs have cooler keys or counters.

| from a cold start | committed | p50, ms | p99, ms | |
| --- | --- | --- | --- | --- |
| 400 hosts, 60,000 a second for 20 s, `--hottest-rate 5` | all | 118 | 21,621 | It jammed after 8 s. The checker reported three locks as freed late, [probably in error](one-force-on-vms.md#a-hundred-machines) |
| 400 hosts, 30,000 a second for 20 s, `--counters --waits 20000 --cycles 50` | 99.999% | 10,259 | 32,157 | It jammed at once. No waiter was lost. 358 cycles had a victim, after 998 ms at p99, and 342 had none |
| 1,000 hosts, 60,000 a second for 15 s, `--hottest-rate 1` | all | 60 | 15,171 | Owners on the first ten machines had a p99 of 213 ms after 5 s |

Five minutes of load, and faults at 400 hosts, have not been run.
