# What limits a commit

Three things do, each on its own kind of machine: cold wake-ups, the core that finishes the disk's writes, and the slowest of two guardians. We mended only the third.

## The problem
[The commit with one force](one-force.md) missed its targets for p99 and CPU, and we had blamed its packets. All figures here are of the standard mix, with four replicas.
Those at 40 hosts are from three alternating runs of 5 or 6 s at 6,000 a second, on an idle machine with 32 cores.

## The roofline for CPU
At 150 transactions a second a daemon is asleep when nearly every message comes. These were counted with `perf` on 12 hosts at 1,000 a second, for each transaction, in the daemons alone.

| | `7223469` | now |
| --- | --- | --- |
| writes to sockets, local ones too | 25 | 42 |
| wake-ups | 23 | 28 |
| CPU in the kernel | 0.85 ms | 1.25 ms |
| CPU in all, both built as a release, on 8 hosts | 1.8 ms | 2.6 ms |

The kernel's 1.25 ms is the floor for these messages, so the daemons are at about twice their floor. The rest is spread evenly: no function of ours takes more than 1.2%.
We take it to be cache misses, since the same work costs a quarter as much at 14,000 a second on 8 hosts, and since the code's layout matters more than anything else that we tried.

Each row ran beside its base at the same moment, twice, on a busy machine.

| change | daemons' CPU | kept? |
| --- | --- | --- |
| fat LTO, which releases have always had | 21 to 22% less | Our earlier runs had left it off to save time |
| the code in huge pages | 6 to 7% less | No: it took a file system that is mounted for it |
| the heap in huge pages | 1 to 5% less | No: it costs 5 MB |
| the C library's allocator | the same | No |
| moving the alarm when its cause has gone | the same. It saves 2 wake-ups for 5 more system calls | No |
| code that is optimised for size (one run) | 7% more | No |

So only fewer messages would close the gap. We found no safe way to send fewer:
- **The root's last entry cannot go**, even if `commit` travels with the last calls. A rolled-back root could grant a local lock twice, and an election could then commit its decision.
  So a local reply must be proved before the decision is proposed. That leaves three local messages to save, and we did not build it.
- **One named witness** would save 9 of 31 packets, but nobody could stand in for it when it stalls. The last section shows that a noisy network wants more witnesses, not fewer.
- **A return that rides on a guardian's word** would save 3. It would no longer keep its order with the news on its link.

A build that is guided by a profile has not been tried. [A patch](commit-roofline-trials.patch) for `867efd1f` has the trials of alarms, allocators and forces.

## The core that finishes the writes
At 40 hosts the disk answers in 0.2 ms, and yet a commit takes 6. One core takes the disk's interrupts, and runs the kernel's workers that finish each durable write. It is 93 to 97% busy, and 79 to 84% with `7223469`.
That file system is ext4 without a journal, so each durable write also writes its inode, for the new time. The core finishes about 20,000 writes a second, and [a force takes two](mirror-cost.md).

| form of a force, without LTO | commit: p50, ms | transaction: p99, ms |
| --- | --- | --- |
| two durable writes | 5.4, 6.2, 6.6 | 50, 56, 60 |
| two plain writes, and a sync of each | 7.4, 5.9, 7.5 | 1,142, 185, 1,178 |
| a plain write, and then a durable one. Not sound on every file system | 5.4, 4.6, 4.6 | 68, 40, 41 |
| no mirror, in other runs. Not sound | 3.8, 3.3, 3.6 | 47, 32, 35 |

We had expected two syncs to take the load off that core. They only replace its workers by wake-ups of other cores, which cost as much.
With LTO, and in the two rounds that the hypervisor did not spoil, p99 was 75 and 76 ms with the mirror, and 22 and 28 without. Forces that were spaced out to 5 ms gave 41 and 250.
So even without the mirror, 40 hosts on this one disk would miss twice the 7 ms of `7223469`. The mirror stays.

## The slowest of two guardians
A proof takes two guardians, and the ward sent only to two. So every stall of either held up a reply, under its locks, until the caller asked for a hedge.
`sim-load --hosts 24 --rate 3600 --seconds 4 --tail-ms T` gave these p99s in ms, and packets.

| | no tail | 4 ms | 10 ms | 15 ms |
| --- | --- | --- | --- | --- |
| two witnesses | 22; 31 | 35; 34 | 101; 35 | 1,534; 41 |
| always three | 22; 39 | 27; 42 | 56; 42 | 192; 43 |
| three after any hedge | 22; 31 | 29; 40 | 55; 40 | 260; 42 |
| and hedging twice as early | 22; 33 | 27; 42 | 53; 43 | 200; 44 |
| **three while hedges are frequent** | 22; 32 | 28; 41 | 54; 41 | 191; 44 |

Real processes agree. On 12 hosts at 1,500 a second, with `--round-trip-ms 1,4 --steal 4-6:30/2,20`, p99 went from 89, 98 and 96 ms to 71, 71 and 74, with three after any hedge.
At 40 hosts on one machine p99 did not change, and the segments rose from 41 to 45. Hedges of forces made a quiet ward dearer, so in the end only late proofs count. The table is from before that.

Before that, a guardian that stood in for the ward's slow disk also got every lazy entry. Holding those back saves only 0.2 packets, where we had expected 2 to 4.
Choosing the witnesses before they had been timed picked dead ones, and was taken back.

**A tail of 15 ms still nearly jams the hottest key**, where `7223469` had a p99 of 41 ms. Counters are the cure for such a key.
Forty hosts on one machine jam too when 2 to 7% of its CPU is withheld. They did so before the spare witness and after it, and we do not know whether its packets make that worse.

## All changes together
On one machine the main job is no faster than at `867efd1f`, and six replicas make the default slower. These are three alternating runs of release builds, with seed 931.

| p99, ms | `867efd1f` | `58a180c0`, four replicas | six, the new default |
| --- | --- | --- | --- |
| 40 hosts, 6,000 a second | 70, 36, 37 | 37, 31, 55 | 116, 42, 48 |
| 8 hosts, 3,000 a second | 9.8, 8.8, 8.0 | | 10.3, 9.6, 9.0 |
