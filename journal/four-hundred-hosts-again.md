# Four hundred hosts, the second try

**The target is still missed.** With cool keys, 400 machines carried 60,000 a second for two minutes without a jam, and with the defaults everything committed. But p99 was 1.6 s, or 21 times the bare pattern's, and the standard mix did not hold.
No history has a wrong answer. Three overloaded runs broke the promise of 5 s. [A third try](four-hundred-hosts-third.md) followed.

## The questions
[The first try](four-hundred-hosts.md) jammed whenever news of deaths swamped the hosts, and always with the standard mix. The cures that followed show nothing on one machine, since 64 hosts are too few for either jam.

1. Does the fleet now outlast its slow machines, for two minutes, and does everything commit?
2. Does the standard mix hold, and if not, what is the hottest rate that does?
3. Do the faults, the waits and 1,000 hosts meet their goals once the fleet does not jam?

## The rules, fixed beforehand
The first try chose each run after seeing the last, and left out more machines as it went. This time:

- **One survey chooses the machines.** For 8 s all of them compute, force a block and exchange packets at once. The worst 16 of 416 by `harms` in `dev/series/survey.py` are left out for good. Only the nine that are to fail play in the runs with faults whatever their figures.
- **Owners try up to 101 times,** which is some 45 s, and until 10 to 20 s after the load. Before, they had 17 tries and 1 to 6 s.
- **A run has jammed, and is ended,** once it is 4.8 s of load further behind than 12 s earlier (`--jam 0.6`). Runs with faults go on to their end.
- **No run is repeated to replace a bad one.** Every run is reported.

## Method
A guided build of `6e7e787a`, with a profile that was trained on `fdd6a935`. Each virtual machine has three cores and one host, with 30 services, six replicas, TLS and real fsync, under the ordinary scheduling policy.
*The setting* is `--set machines_are_never_rolled_back=true`. Keys are cool, `--hottest-rate 5`, unless a row gives another rate. Times are in ms, and *never* means not before the retries ended.

```sh
scripts/series INDEX MACHINES DIRECTORY --hosts-each 1 --players 400 --leave-out 0 --warm-up 3 --jam 0.6 \
    --seconds SECONDS --drain DRAIN --seed SEED SERIES_OPTIONS 'NAME: amalgam --retries 100 --hottest-rate 5 OPTIONS'
```

The seed is 100 plus the run's number. The drain is 20 s for runs 1, 2 and 10, 10 s with hotter keys, and otherwise 15. Runs 0 to 10 were fixed before the start, and the rest after we had seen some of those. **Every figure is one run.**

**These machines were far noisier than those of the first try,** so the two cannot be compared by their times.

| | the first try | now |
| --- | --- | --- |
| left out | 24 of 424 | 16 of 416. In the survey they lost 46 to 65% of their CPU, and had fsyncs of 3 to 8 ms |
| what the rest lost in the survey | at most 3%, under a lighter load | median 5%; one in ten over 28%; the worst 47% |
| what they lost in the runs: mean; worst machine | 2 to 5%; 31 to 56% | 9 to 13%; 49 to 70% |
| the bare pattern: p50; p99 | 7.0; 22 and 34 | 9.7, 9.1 and 9.9; 90, 63 and 84, as runs 0, 3 and 15 |

In a typical second of the long runs, about 40 machines lost over 30% of their CPU, and 10 lost over half. Within two minutes, some 127 different ones lost over half for a second. No survey can leave those out.

## The runs
All are at 60,000 a second but the last.

| run | options | s | p50 | p99 | committed | depositions | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | defaults | 120 | 39 | 1,646 | all | 44 | All commit: met. Three times the bare p99: **22 times** |
| 1 | the setting | 120 | 15 | 1,628 | 99.906% | 63 | All commit: **missed.** Three quarters of the 6,916 were born on one starved machine. Twice the bare p99: **21 times** |
| 14 | `--set packet_interval_us=2000` | 30 | 42 | 845 | all | 21 | A control: 31 segments in place of 51, and 8.2 ms of CPU in place of 9.7 |
| 13 | the setting, `--set patience_ms=10000` | 30 | 17 | 1,113 | all | 6 | A control: more patience is no cure |
| 4 | the setting, `--hottest-rate 50`: the standard mix | 30 | 179 | never | 81.8% | 33 | All commit, with a p99 under 250: **missed, with 6 late decisions** |
| 5 | defaults, `--hottest-rate 50` | 13 | 755 | never | 68.3% | 13 | **It jammed,** and was ended |
| 11 | the setting, `--hottest-rate 20` | 15 | 19 | 879 | all | 6 | The hottest rate at which all committed. We tried none between 20 and 50 |
| 12 | defaults, `--hottest-rate 10` | 15 | 107 | 9,594 | 99.986% | 8 | It did not hold, which leaves 5 |
| 6 | the setting; series: `--power-loss` 4 `--cut` 4 `--wipe` 1, no `--jam` | 35 | 17 | 1,541 | all | 11 | Below |
| 7 | defaults, the same | 35 | 175 | never | 96.9% | 41 | Below. **It jammed** |
| 16 | the setting, `--warm-up 7 --waits 20000 --cycles 50` | 30 | 17 | 852 | all of the mix | 25 | Below |
| 8 | defaults, the same | 30 | 99 | never | 99.07% | 38 | Below. **It was jamming at its end, with 2 stranded locks** |
| 9 | the setting; series: `--players 334 --hosts-each 3 --rate-each 60`: 1,002 hosts | 30 | 16 | 747 | all | 17 | All commit, with the first row's p99: met as that row came out, and **9 times** the bare p99 of 400 |
| 10 | defaults; series: `--rate-each 15 --power-loss` all, no `--jam` | 24 | 121 | 12,391 | all | | Below. It ran at 6,000 a second, from twelve other machines, on the best 400 of the remaining 404 |

Four machines lost power at 7.5 s, for 4.4 s. Four others were cut off at 21 s for 4.4 s in run 6, and at 17 s for 9.1 s in run 7. One came back empty at 29 s.

| row | goal | the setting | defaults |
| --- | --- | --- | --- |
| past the hottest rate | Cool keys keep twice their p99 | **Missed:** 6,250 against 973 | **Missed:** never, against 762 |
| faults | Nothing is lost | Met | Met |
| | All is decided in 5 s | Met, but for 20 delays that the checker excused because of the faults | Met, but for one such delay |
| | Stranded locks are free in 0.5 s | Met: the last of 141 in 374 | **Missed:** the last of 137 in 2,353, and in the jam six others took over 5 s |
| | Bystanders keep twice their p99 | **Missed:** 625 in the worst second, against 224 in the median one | **Missed.** It was 1.8 s before the first fault, and never from second 17 on |
| waits and cycles | Every cycle is broken in 3 s, and no victim is false | Met: 1,512 victims, the last after 1,075 | Met: 1,286, the last after 2,836 |
| | 99% in 250 ms | **Missed:** 522 | **Missed:** 1,349 |
| | 20,000 waits stand | **Only 14,054** stood throughout, since depositions ended chains of them | **11,476** |
| all lose power, for 7.4 s | Every store is open 10 s after the last start | not run | Met: 3.2 s |

Some other abort broke a further 10 and 15 cycles before a victim was chosen.

## Where the time goes
These are runs 1 and 2. The limit is the bare pattern on the same machines, just before and after them. By arithmetic, three idle round trips and an fsync are 7.0 ms.

| | the limit | the setting | defaults |
| --- | --- | --- | --- |
| p50 | 9.4 | 15.4 (1.6 times) | 38.8 (4.1 times) |
| p99 | 76 | 1,628 (21 times) | 1,646 (22 times) |
| CPU for a transaction, all machines together | 3.8 | 7.0 (1.8 times) | 9.7 (2.6 times) |
| packets for a transaction | 12 | 21 | 51 |
| **A transaction's phases:** typical; slowest 1% | | | |
| the owner starts late | | 0.2; 4.1 | 0.3; 3.8 |
| earlier tries | | 0; 17,434 | 0; 4,867 |
| waiting to begin | | 0.4; 2,052 | 0.8; 2,473 |
| waiting for locks | | 0.2; 125 | 1.5; 151 |
| calls | | 8.8; 157 | 28; 233 |
| commit | | 5.9; 30 | 8.2; 36 |
| in all | | 15; 19,803 | 39; 7,764 |
| **Their means by birth machine:** median; 90%; last | | | |
| earlier tries | | 100; 124; 15,379 | 14; 21; 3,288 |
| waiting to begin | | 13; 20; 2,409 | 12; 18; 1,362 |
| waiting for locks | | 12; 15; 35 | 15; 18; 25 |
| calls | | 15; 22; 101 | 37; 53; 113 |
| commit | | 6.2; 10; 61 | 7.9; 15; 36 |
| in all | | 148; 179; 17,940 | 85; 126; 4,803 |
| from the daemon's start until all are linked and ready, in s | | 6.0; 6.6; 6.9 | 9.3; 9.9; 10.2 |
| **The best 90% of the machines,** in percent of their three cores | | | |
| computing: the daemon, with its system calls | 4 | 11 | 14 |
| computing: services and owners | | 4 | 4 |
| sending: the tunnel's two processes | 10 | 14 | 23 |
| kernel threads, for the tunnel and the disk | 6 | 9 | 12 |
| withheld by the hypervisor | 8 | 7 | 9 |
| idle, with a write under way | 4 | 3 | 2 |
| idle, waiting for packets | 70 | 55 | 40 |
| **The same machines,** in percent of the time | | | |
| the daemon's loop runs; is in line for a core | | 30; 9 | 39; 19 |
| an fsync is under way | | 41 | 52 |
| **Why the slowest 1% were slow,** in percent | | | |
| retries | | 64 | 51 |
| they touched a slow host, in one try | | 24 | 41 |
| others' locks | | 4 | 4 |
| none of these | | 8 | 4 |

The shares are counted [as before](four-hundred-hosts.md#where-the-time-goes), and the phases are of the transactions that committed.
**The last machines were slower machines.** Of the 40 with the highest p50, 38 and 39 were in the worst tenth by withheld CPU or by fsync time. Only 13 had more work, as every fourth host does.

So the typical transaction is within twice the limit with the setting, and the machines mostly wait. All the rest is the tail.

## What stands in the way
### 1. A starved host is deposed again and again
In run 1, one machine lost 52 to 71% of its CPU for over a minute. It was deposed 15 times in the timed seconds, and near the end it was open for 0.7 to 2 s at a time, and closed for up to 4. Another was deposed 18 times.
Each time, all that it had under way aborted, and all who needed it tried again. Nothing can go elsewhere, since a cell lives on one host. [That is an open bug](bugs/starved-host-is-deposed-again-and-again.md).

We sorted the transactions of 37 birth machines by the worst host that they touched, in the second in which they were due. The sample has more than its share of the tail: its p99 is 3.9 and 3.0 s.

| that host lost | share of all | the setting: p50; p99 | defaults | share of the slowest 1% |
| --- | --- | --- | --- | --- |
| under 10% | 35 and 28% | 11; 743 | 25; 567 | 0 and 1% |
| 10 to 30% | 35 and 40% | 15; 695 | 35; 622 | 0 and 2% |
| over 30% | 30 and 31% | 31; 36,448 | 80; 13,456 | 100 and 97% |

The bare pattern meets the same machines, but it has no locks, aborts nothing, and has more CPU to spare. **Even those who touch only sound hosts have a p99 of 0.6 s or more,** so the harm spreads. We did not measure whether that is by locks, by guardians, or by a stall in the next second.

### 2. With the defaults, deaths can still swamp the fleet
[The cures for news](news-storms.md) helped. The first try jammed for good on 37,000 deaths with the setting, and on 32,000 with the defaults, within 25 and 45 s.

| run | deaths | MB a second from the median machine | the median loop's busy share |
| --- | --- | --- | --- |
| 1: the setting, 120 s | 62,441 | 2.2 on average | 25%, and up to 48% near the end |
| 2: defaults, 120 s | 33,817 | 1.5 to 2.4, then 6.6, then 1.5 again | 34%, up to 47%, and back |
| 6: the setting, with faults | 16,956 | 0.8, up to 5.7, and back within 6 s | 24%, up to 49%, and back |
| 7: defaults, with faults | 101,108 | 1.5, rising to 18 | 32%, rising to 75% |
| 8: defaults, with waits | 37,918 | 1.7 to 4.4, then 17 | 34%, rising to 84% |

The last two did not recover while their load lasted. We took no profile, so that the bytes were news is only [inferred from the deaths](bugs/deaths-still-swamp-a-wide-fleet.md).
With the defaults a host sends two and a half times the packets, so more of the slow machines are past their capacity. [Pacing all links](always-paced.md) took two fifths of the packets away and had half the p99, but in one shorter run.

### 3. Hot keys on slow machines
With the setting, the standard mix no longer collapses: it committed about 51,000 a second for 20 s, and under 35,000 at the end, where the first try fell to 10,000 within eight.
But under half of the transactions on hot keys ever committed, and 3.7 million tries were turned away. A key that is wanted 50 times a second may be held for 20 ms, and a transaction that touches a slow machine takes 31.

## What the series gained
The same 18 minutes held 557 timed seconds of runs, against 294. Hosts start while the run before is ending, a late cue is no failure, and a machine reads a host's final cells in one transaction.
On 16 machines 2 s lay between two calm runs. On 400 it was still 17 to 43 s, which includes the longer time for retries. The check of 8.2 million attempts took 134 s on eight cores.
The whole histories were too large to bring back, and so are not kept.

We guessed that a survey under load would find the machines that matter. It found 16 very bad ones, and the runs were then decided by others. We also expected the setting to commit everything before the defaults did. It did not, because one machine happened to starve for a minute in its run.
