# Benchmarks on the way to 0.4.0

These figures are of builds between 0.3.0 and 0.4.0. [The manual](../docs/benchmarks.md) has the current ones.

Unless a section says otherwise, each cell has three alternating runs of `amalgam bench` on [one machine](#machine-and-method), with six replicas. Times are in ms. *The setting* is [`machines_are_never_rolled_back`](../docs/reference.md#the-word-on-rollbacks).
`7223469` is an earlier build with four replicas, whose commit does not survive a rollback. Goals in bold are missed.

## The main job
These are of `ae542e33`, in runs of 3 or 4 s with seeds 6300 to 6302. *Guided* is the build of `scripts/release`, and *plain* that of `cargo build --release`.
**In the first run at 40 hosts the hypervisor withheld 5 to 20% of the CPU, and the defaults jammed.** In all others it withheld at most 3%.

| | build | defaults | with the setting | `7223469` | goals: defaults; setting |
| --- | --- | --- | --- | --- | --- |
| 40 hosts of 30, 6,000 a second: p99 | guided | 7,299, 34, 36 | 1,433, 18, 23 | 24, 7.4, 5.9 | **twice `7223469`'s; the same** |
| | plain | 7,609, 50, 98 | 246, 22, 25 | | |
| commits per core-second | guided | 173, 277, 275 | 362, 440, 420 | 472, 509, 520 | **0.8 of `7223469`'s; 1.1** |
| | plain | 159, 243, 244 | 337, 363, 350 | | |
| TCP segments a transaction | guided | 76, 67, 67 | 23, 20, 20 | 16 | **30** [when packets are the limit](paced-links.md#measurements); 20 when calm |
| with `--steal 4-7:20/2,20`: p99 | guided | 2,925, 48, 50 | 278, 28, 29 | | 100; 60. **Missed in the first run** |
| | plain | 7,357, 69, 93 | 512, 31, 31 | | |
| 12 hosts, 1,800 a second, `--round-trip-ms 2,10`: p99 | guided | 2,247, 996, 374 | 79, 56, 52 | 68, 53, 53 | **250**; 70, **missed in the first run** |
| | plain | 2,448, 1,191, 434 | 76, 59, 51 | | |

`e345223c` sends [a tenth fewer segments, for about the same p99 and CPU](four-hundred-hosts.md#the-changes-that-followed-on-one-machine).

The goal for the highest rate with a p99 under 50 ms is 0.6 of `7223469`'s with the defaults, and the same with the setting. **They reach about a third and a half:**

| 8 hosts on 16 cores | a second | p99 | a second | p99 |
| --- | --- | --- | --- | --- |
| defaults, guided | 8,000 | 23, 38, 48 | 10,000 | 120, 249, 111 |
| defaults, plain | 8,000 | 113, 32, 29 | 10,000 | 2,254, 383, 325 |
| the setting, guided | 11,000 | 24, 15, 12 | 14,000 | 59, 28, 31 |
| the setting, plain | 11,000 | 56, 31, 25 | 14,000 | 4,665, 2,288, 53 |
| `7223469` | 24,000 | 36, 24, 20 | 32,000 | 272, 63, 32 |

With `--rate 3000 --bursts 5:2s/10s --cycles 50` on those hosts, the plain build broke every cycle that closed, the slowest in 299, 364 and 333 ms. The transactions' p99 was 8 to 9 s.

## One hot key
`amalgam bench --hosts 6 --one-hot-key --plans --early-locks --rate N`, so the service opts in to [early locks](../docs/hot-keys.md#early-locks). Runs last 2 to 4 s, in a build without LTO. In those marked \*, the hypervisor withheld a tenth of the CPU or more.

| offered a second | p99 | goal |
| --- | --- | --- |
| 5,000 | 10, 11, 12 | 50 |
| the same, with a standby | 32, 32, 14 | |
| 2,000, with `--round-trip-ms 2,10` | 60, 83\*, 89\* | 150 |
| 10,000; 14,000, which is the limit | 36, 17, 35; 923, 77, 118 | |
| 20,000 | a third commit\* | **90% of the limit commits** |
| 200, and the host pauses for 2 s: until 99% of the backlog has committed | 2,100 | **200** |
| the standard mix as plans, 8 hosts, 3,000: without early locks; with | 9.5, 9.2, 9.7; 9.3, 9.4, 9.7 | no higher. **On noisy machines [it was higher](early-locks.md#what-it-gains)** |

## Against 0.3.0, and other workloads
These ran with the defaults, unless a row says otherwise, for 2 to 6 s with seeds 5200 to 5202. They are of a plain build of `0da7ff8c` with [a trial of the forces' pace](long-turns.md) that was not kept. At most 1% of the CPU was withheld.

| p99 | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| 40 hosts of 30, 6,000 a second | 42, 44, 53 | 46, 46, 44 |
| 12 hosts, 1,800 a second, `--round-trip-ms 2,10` | 1,787, 540, 624 | 4,770, 4,806, 5,228 |
| 40 hosts of 30, 6,000 a second, `--plans` | 28, 28, 30 | |
| the same, with the setting | 21, 20, 19 | |
| 8 hosts on 16 cores, 4,000 a second | 14, 14, 14 | 13, 13, 13 |
| 8 hosts, 2,000 a second, `--depth 8` | 18, 19, 18 | 19, 20, 23 |
| 8 hosts, 1,000 a second, `--payload-bytes 16000`, which is past their capacity | 2,550, 2,057, 1,610 | 3,832, 3,612, 3,524 |
| 16 hosts, 2,400 a second, `--fsync-ms 5 --hottest-rate 10` | 23, 24, 23 | 22, 22, 24 |
| 16 hosts, 1,500 a second, `--waits 20000 --cycles 50`: until a cycle is broken (goal: 100) | 29, 26, 22 | |

Beside [snapshots](../docs/snapshots.md) that export a million keys from each of six stores, no booking of 1,000 a second failed. Their p99 was 10.4 to 12.9, against 8.0 to 12.9 alone (`cargo bench --bench snapshot`, development build).

The journal has figures for [what grows with the fleet](growth.md), [large stores](large-stores.md) and [plans in each language](plans.md), and first ones from a busy machine for [counters](counters.md), [scans](store-scans.md), [Python](python-store.md), [PostgreSQL](postgres-speed.md) and [backups](backups.md).

## Failover
These figures are of 0.2.0. `amalgam failover --seconds 4 --seed N` gives the longest gap between the commits of a service of 10 MB, under the standard mix at 600 a second, with a checked history.
Six hosts shared six cores and one disk with other work, in a release build without link-time optimisation.

| seeds 1 to 3 | gap | required |
| --- | --- | --- |
| its host is killed | 0.21, 0.11, 0.67 s | 2 s |
| its host is silently cut off | 1.54, 0.95, 1.24 s | 3 s |
| its host is paused | 3.27, 0.99, 2.06 s | |
| a planned move | 373, 62, 42 ms | No transaction fails for good. **One did, in one of twelve other moves** |
| 1 GB is killed, one run each: logs in memory; on the busy disk | 0.09 s; **over 7.6 s**, stopped unchecked | 5 s |
| all of 12 hosts lose power, and one stays down; development build, no hot key | 1.8, 1.2, 1.2 s | 5 s |

## Machine and method
32-core virtual machines (AMD EPYC, one ext4 disk) that ran nothing else. All hosts share the cores and the disk, with TLS, real fsync and the detector on.
Traffic is the [standard mix](../dev/traces.md), and latency runs from when a transaction was due until its owner heard "committed", retries included.
Runs last 2 to 6 s, so they say little about rare stalls. The checker passed every history on one machine. [`scripts/measure`](../scripts/measure) repeats such runs:

```sh
cargo build --release && scripts/measure 901 8 40 peer    # a seed, and what to measure
AMALGAM=../older/target/release/amalgam scripts/measure 901 8 40
```

[The comparison with PostgreSQL](benchmarks-before-rollbacks.md#against-postgresql) and a quiet fleet of 1,000 hosts were measured [only on earlier builds](benchmarks-before-rollbacks.md).
