# The log's pace

> **Partly superseded.** The least pace is [now 250 µs](#with-one-force-for-a-commit). It grows when the disk has a queue: see
> [the force path](force-path.md#a-pace-that-follows-the-disk).

## The problem
A log that starts an fsync as soon as the last one ends makes as many as the disk will take. Forty hosts on one disk made
31,000 a second, and a bare loop gets 27,000 to 38,000 from it. Our guess was that the disk caused their p99 of over 20 ms,
and that a *pace*, a least time between the starts of two fsyncs, would cure it.

## Measurements
`amalgam bench --seconds 5 --force-pace-us P` at `c381ade`, on a 32-core virtual machine that ran nothing else. Three
rounds, each with its own seed and the paces in random order.

| 8 hosts, 3,000 a second | p50, ms | p99, ms | fsyncs a second, each host | commits per core-second |
| --- | --- | --- | --- | --- |
| no pace | 3.1, 3.6, 2.9 | 5.3, 7.4, 6.0 | 1,643, 1,496, 1,684 | 519, 490, 537 |
| 500 µs | 3.1, 3.4, 2.9 | 5.2, 6.6, 5.1 | 1,488, 1,419, 1,508 | 529, 509, 557 |
| 1,000 µs | 3.6, 4.0, 3.5 | 6.2, 7.2, 6.3 | 906, 894, 907 | 611, 554, 621 |
| 2,000 µs | 5.3, 5.5, 5.2 | 9.8, 10.2, 9.8 | 485, 483, 486 | 651, 608, 678 |

At 40 hosts only the first round was undisturbed. In the others the hypervisor withheld 27% and 16% of the CPU on average.

| 40 hosts of 30, 6,000 a second | p50, ms | p99, ms | fsyncs a second, each host | commits per core-second | p99 in the disturbed rounds |
| --- | --- | --- | --- | --- | --- |
| no pace | 4.8 | 21 | 782 | 347 | 13 s, 17 s |
| 500 µs | 5.3 | 24 | 735 | 344 | 1.4 s, 23 ms |
| 1,000 µs | 5.8 | 24 | 661 | 340 | collapse, 272 ms |
| 2,000 µs | 6.7 | 23 | 443 | 371 | 17 s, 14 ms |
| 4,000 µs | 9.2 | 23 | 242 | 420 | collapse, 17 s |

## What follows
- **The guess was wrong, or not enough.** With a third of the fsyncs, p99 was the same. One run at 2,000 µs reached 14 ms,
  and none reached 10.
- **A pace is no cure for a shortage of CPU.** Six of the ten disturbed runs fell seconds behind and stayed there. That
  needed [admission](overload.md) and the work on [stalls](stalls.md), which came later.
- **Up to 500 µs it is free, and saves little.** At 1,000 µs, 8 hosts make 45% fewer fsyncs and about 15% more commits per
  core-second, for half a millisecond. Beyond that, each millisecond of pace adds 1.2 to 1.7 to the p50.

The pace has since been made to [follow the disk](force-path.md). Its default is **750 µs**, between those two. Without a pace, a disk took
about 900 fsyncs a second at the target load on separate machines, and the limit is 800. With it, the 8 hosts above make 1,100 a second
instead of 1,600. Their p50 was 3.6 to 4.2 ms, against 3.3 to 3.5 without, but on another, noisier machine.

## With one force for a commit
The pace, and the [rushed forces](awaited-locks.md) that skipped it for a wanted lock, were tuned for three and a half forces a transaction.
[The coordinator log](coordinator-log.md) leaves one. So we tried each without the other, on idle machines, in builds without link-time optimisation.
The first four columns have three rounds, and the last two have one run on another machine. A star marks 3 to 10% of the CPU withheld.

| p99, ms | 8 hosts at 3,000 | their fsyncs a second | 40 hosts at 6,000 | one key, commits a second | 30,000 a second; fsyncs | 25,000, locks in order |
| --- | --- | --- | --- | --- | --- | --- |
| 750 µs and the rush | 5.5, 5.2, 5.6 | 820 | 35\*, 6.9, 17\* | 697, 800, 714 | 45; 965 | 84 |
| a rush that lets the guardian rest | 5.6, 5.0, 5.2 | 810 | 7.5, 7.3, 7.3 | 745, 748, 783 | | |
| no rush | 6.2, 5.1, 6.4 | 800 | 84\*, 8.1, 7.6 | 635, 818, 673 | 38; 648 | 75 |
| no pace | 5.8, 5.2, 5.2 | 960 | 28\*, 7.5, 6.7 | 696, 835, 651 | | |
| neither | 5.2, 4.9, 5.1 | 960 | 8.6, 9.1, 6.8 | 729, 653, 770 | 32; 1,094 | 107 |
| a pace only while fsyncs queue (without the rush in the last two) | 5.0, 5.9, 5.1 | 890 | 9.3\*, 6.7, 7.0 | 788, 784, 789 | 34; 668 | 60 |

With fsyncs of 5 ms all had 15 to 16.5 ms, and CPU did not differ anywhere.

- **The rush is gone,** with its message. Its gain is within the noise, and at a high rate it makes half as many fsyncs again.
- **The pace stays for a disk that queues,** where it spares two fsyncs in five. The least pace is now 250 µs, about what a force takes, and a queue
  stretches it as far as before. It is not zero, since the setting also serves to slow commits on purpose.

**We guessed wrong** that the pace held one key back. Stamps on every input showed a turn of its lock to take 1.1 ms: 0.2 from the reply to the
owner's request to commit, 0.5 to 0.6 until the ward's own force ends, 0.2 to 0.3 more for the guardians' answers, and 0.2 until the next reply. That is eight hops and a force, and nobody waits for a pace.
