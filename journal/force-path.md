# The force path

## The problem
The thread that ran forces was [23% of a daemon's CPU](wake-ups.md). Forty hosts on one disk used most of the fsyncs that it
takes. With fsyncs of 5 ms a commit took four of them. All runs below are on a quiet virtual machine of 32 cores, three
rounds, with the options in turn and one seed for each round.

## Who waits for the disk
`scripts/forces.c` forces 700 bytes at a time from event loops. CPU is the whole machine's, since the process's own figure
leaves out the kernel's threads and flatters the last two rows by about 20 µs. Medians of six runs:

| | 8 logs, 900 a second each: p50, µs | CPU, µs | 40 logs, flat out: forces a second | CPU, µs | switches |
| --- | --- | --- | --- | --- | --- |
| `fdatasync` on the loop, which blocks it | 238 | 74 | 38,300 | 60 | 3.5 |
| on a thread | 280 | 113 | 35,000 | 107 | 6.1 |
| on a thread, with `O_DIRECT` | 300 | 113 | 33,900 | 94 | 6.2 |
| Linux AIO, `O_DIRECT` and `RWF_DSYNC` | 232 | 80 | 35,600 | 57 | 4.3 |
| **io_uring**, the same | 218 | 78 | 34,800 | 59 | 4.2 |

We had guessed that io_uring would only move the thread into the kernel. But a direct write needs none until it has ended,
and the cache is spared. The disk takes no more forces, whichever way. AIO is as cheap, and allowed in more containers. We
passed it over by reasoning: its submission may block, and a killed process keeps its sockets until the kernel has taken its
AIO context apart, which would delay a takeover.

| `bench --hosts 8 --rate 3000 --seconds 3` | p50, ms | p99, ms | commits per core-second | fsyncs a transaction |
| --- | --- | --- | --- | --- |
| thread | 3.7, 3.6, 3.5 | 6.3, 6.3, 5.8 | 511, 535, 537 | 3.0, 3.0, 3.1 |
| io_uring | 3.4, 3.3, 3.3 | 6.0, 5.8, 5.5 | 565, 558, 569 | 3.1, 3.1, 3.1 |
| thread, longer pace | 4.2, 4.4, 3.8 | 7.3, 8.9, 6.5 | 538, 531, 590 | 2.0, 2.1, 2.2 |
| **`--hosts 40 --services 30 --rate 6000 --seconds 4`** | | | | |
| thread | 7.0, 6.0, 5.2 | 27, 33, 26 | 323, 327, 339 | 4.2, 4.5, 4.8 |
| io_uring | 7.9, 7.7, 8.6 | 22, 19, 26 | 370, 367, 379 | 3.5, 3.7, 3.2 |
| thread, longer pace | 6.8, 6.5, 6.1 | 27, 36, 22 | 336, 353, 356 | 3.3, 3.3, 3.4 |
| io_uring, longer pace | 6.9, 7.2, 5.9 | 17, 18, 13 | 362, 365, 381 | 3.1, 3.0, 3.3 |

So io_uring it is, with threads where it or direct I/O is refused. The gain is 7 to 12%, not the 35% of an fsync on the loop;
presumably most of that came from the larger batches of a loop that stands still. What it costs:
- **Two paths.** The lab's faulty disk must see each write and sync, so a run with disk or network faults uses threads. The
  ring is tested by kills and by a comparison of bytes, but not by a power loss. The kernel's tracepoints showed 281 syncs
  of a segment for 281 direct writes to it.
- **A write can outlive its process,** and land after the next run's recovery. So the direct handle holds a lock on its
  file, which the kernel keeps until the write has ended, and a start waits for those locks.
- **The log is no longer in the page cache.** Cleaning, a guardian's pull and a restart read the disk.

## A pace that follows the disk
A frame that waits for the pace can still be joined by others; one that waits in the disk's queue cannot. So the pace grows
with the *queueing*: what forces usually take beyond the best of the last few dozen. The "longer pace" above added twice
that to 750 µs. It helped 40 hosts, but cost 8 half a millisecond, since their mere jitter counted too. Now the pace is three
times the queueing, between 750 and 2,250 µs, so that jitter should change nothing.

Two other savings were reasoned and not built. Lazy records and resting guardians cause at most 60 of a host's 1,600 or so
writes a second, and nearly all of those share an fsync already. And without the ward's own fsync a majority needs all
three guardians: as many fsyncs, more packets, and nobody to spare.

## Slow disks
A force waited for the one under way, and then for its own. Now up to four overlap, and count in order. A header already
said where its batch starts, meaning that all before was durable; now it names the durable offset itself, and recovery is
unchanged. The blind spot at the tail grows from one batch to four.

| `bench --hosts 16 --rate 2400 --fsync-ms 5 --hottest-rate 10 --seconds 3` | p50, ms | p99, ms | commits per core-second | fsyncs a transaction |
| --- | --- | --- | --- | --- |
| one at a time | 22, 22, 22 | 42, 41, 41 | 429, 471, 472 | 1.2, 1.2, 1.2 |
| **overlapping** | 15, 15, 15 | 29, 27, 28 | 338, 366, 349 | 3.7, 3.8, 3.7 |

**That is the best case, and we had no real slow disk to try.** The lab delays each fsync by itself, like a volume across a
network. It costs a quarter of the commits per core-second, and 4 KiB of log for each force: two writes to one page would
take turns in a real kernel, so batches are padded, although the lab would not have noticed.

A disk that is capped in operations, or whose time goes into flushing its cache, gains nothing, and a queue would triple its
wait. So forces overlap only while the best takes 2 ms or more and the usual one at most half as much again, and each failed
try doubles the time until the next. In a model of a busy log on a disk of 5 ms, a frame waits 7.5 ms one at a time, 5.6 if the
disk works in parallel, and 7.55 if it takes turns (`pace.rs`).

Threads that fsync one file need a handle each. Linux reports a failed write once to each handle, so with a shared one a
force could succeed because its neighbour had taken the error.

## The slowest 1%
`bench --hosts 8 --rate 4000 --seconds 36 --hottest-rate 5` fills a segment on each host about every 6 s.
The p99 of each ten seconds stayed between 6.6 and 7.5 ms. But the worst moments came at 6.7, 13, 20, 25, 31 and 37 s.
We blame the making of new segments, when 4 MiB of zeros stand in the disk's queue ahead of everybody's forces. Single runs:

| a new segment is written | p99, ms | p99.9, ms | the slowest, ms |
| --- | --- | --- | --- |
| at once; forces on a thread | 6.9 | 9.5 | 15 |
| at once; io_uring | 6.9 | 10.7 | 21 |
| with an `fdatasync` after each 256 KiB; io_uring | 6.0 | 8.1 | 11 |

We kept the steps, but end each with `sync_file_range`: sixteen commits of the file system's journal for each segment would
hurt a disk that is capped in operations. That form, and the final form of the pace, have not been timed on a quiet machine.

One run of 3 minutes at 2,000 a second, on a machine busy with other work, showed no period and no drift: the p99 of ten seconds
went from 10 ms up to 51 and back to 11. That noise would hide a spike of less than about 50 ms.
