# What grows with the fleet

From 40 hosts to 400, a transaction without faults takes 2% more packets, and 17% more segments. An idle daemon takes no CPU in a fleet of any size.
The start, the fence, idle memory and the saved ledgers do grow by more than a quarter. **And these counts missed the worst growth, that of the news after a fault.**

## The question
With 400 hosts, one calls another about once a second. So whatever is shared among a peer's transactions at 40 hosts may no longer be. The machine was crowded, so we counted and did not time.

## Under load
`sim-load --seconds 3 --hottest-rate 5 --counters`, at 150 a second for each host, before [the root's records shared entries](fewer-segments.md). One seed each.
The simulator makes links on demand, where daemons [make them ahead](packets.md#linking-ahead). So handshakes are left out, and the latencies are of the last two seconds.

| for each transaction | 40 hosts | 400 hosts |
| --- | --- | --- |
| packets | 43.8 | 44.8 |
| bare acknowledgements after 40 ms of silence | 1.0 | 7.3 |
| log records | 17.0 | 17.6 |
| log bytes on all replicas | 6,854 | 7,939 |
| turns | 33 | 31 |
| p50, p99 in ms | 8.3, 13.9 | 8.4, 14.2 |

- **The acknowledgements** are mostly for the guardians' words to a caller, which nothing answers. Linux will not wait longer than 40 ms for a ride.
  Proving returns first would save them, for a hop in each stage. A host does that when its links are paced.
- **The bytes** are the ledgers' saves. A ledger holds a row of news, a watermark and about one unreleased part for each other host. Saves are limited to 250 kB a second.
  A profile at 120 hosts suggests 0.7 ms for one, so we expect turns of about 3 ms at 400 hosts and 7 ms at 1,000, every few seconds.

**At 1,000 hosts we have no steady count,** only the first 1.5 s at 60 a second for each host, with `--no-overheads`. That took 47.1 packets and had a p99 of 15 ms, against 46.1 and 14 ms at 40 hosts.
Log records were 27 against 17, most likely because each host was still learning the others' terms. With handshakes, a third of all transactions had a late proof in the first 2 s, and packets were 58.

## Waits
Each host had 50 waits and 2 transactions a second, for 10 s. Cycles were closed at 5 and at 50 a second.

| | 40 hosts | 400 hosts |
| --- | --- | --- |
| detector messages for each transaction | 14.2 | 14.4 |
| pings and pongs | 13.8 | 19.5 |
| until a cycle is broken: p50, p99 in ms | 21, 30 | 21, 37 |

A host checks each awaited peer once a second, and in the wider fleet fewer of its waits share a peer. So pings are bounded by its waits, and not by the fleet.

## Idle daemons, and their start
These are medians of real daemons without services, on one machine and with their disks in memory.

| | 40 hosts | 400 | 1,000 |
| --- | --- | --- | --- |
| wake-ups in 10 s | 2 | 2 | 2 |
| memory of its own, MB | 3.2 | 5.5 | 7.8 |
| CPU for the start, ms | 63 | 64 | 190 |

One host of 400 was given an address of its own, and so linked to all others. It was open after 0.1 s, and its start took 535 ms of CPU, or about 1.2 ms for each link. It had 11.4 MB, which is no more than that host had in a run without those links.
[The fence](fence-relays.md#what-it-gained) was not counted again. Its messages grow at least with the square root of the fleet.

## Soaks
All three have 40 hosts, and fold the standard mix's keys into a fixed set.

| 6 services, 3,000 a second, writes of 100 bytes, on 32 idle cores | 15 s | 60 s | 120 s | 180 s | 240 s | 285 s |
| --- | --- | --- | --- | --- | --- | --- |
| a daemon's memory: median, MB | 10.0 | 12.1 | 14.1 | 14.6 | 15.0 | 15.1 |
| the largest | 14.0 | 17.0 | 18.3 | 18.1 | 18.6 | 20.3 |
| a log: median, MB | 28 | 44 | 44 | 44 | 48 | 44 |

All 902,106 transactions committed, and the history passed. Logs are level from the first minute on, between 36 and 52 MB. Memory still gained about 1 MB in the second half, so this does not rule out a slow leak.

The other had 30 services and 150 a second. In 33 minutes the median daemon went from 5.5 to 11 MB, and its log from 20 to 48 MB. No store had yet written the 256 KiB at which it is asked for a checkpoint, so both had to grow.
Other work then took its cores, its owners fell 90,000 transactions behind, and we ended it after 48 minutes, unchecked. Memory was 13 MB by then.

### An hour
A development build of `fdd6a935` on four shared cores, with 3 services, 150 a second, writes of 200 bytes and 24,000 cells. **Memory, descriptors and logs are level in the second half.**

| minute | 1 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a daemon's memory of its own: median, MB | 6.9 | 10.4 | 15.8 | 16.2 | 16.6 | 16.7 | 16.7 |
| the largest | 7.8 | 11.5 | 19.2 | 19.7 | 20.6 | 21.8 | 21.3 |
| its descriptors: median | 58 | 58 | 59 | 58 | 58 | 58 | 58 |
| a log: median, MB | 25 | 34 | 38 | 34 | 38 | 34 | 34 |

In the second half the median moved between 16.0 and 16.8 MB, so a leak of under 1 MB an hour would not show. No log passed 42 MB, and no daemon 61 descriptors.

Builds, and for some minutes another cluster, took its cores from minute 7 to 24, at load averages of up to 290, although we raised its priority in minute 12. Memory made its last step then, and kept it. 518,526 transactions committed, and about 4% used up their tries.
**The history has no wrong answer, but it failed the check:** 248 decisions and 104 stranded locks [took over 5 s](bugs/starved-host-is-deposed-again-and-again.md). The decisions all fell into half a minute, at the worst of that load.

## What we guessed wrong
We read [the news](../docs/commit.md#news), expected a fault to kill some hundred transactions, and so counted no run with faults at 400 hosts.
On 400 machines one deposed host killed thousands. Each change of a row then went from every host to every other, as the whole row, and that jammed the fleet. **A count of what grows must include a fault under load.**
