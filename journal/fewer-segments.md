# Fewer segments, at no cost in time

Two changes take the default commit from 58 TCP segments to 47 on a network with round trips of 2 ms, and leave its latency as it was. With `machines_are_never_rolled_back` they take 21 to 18.
**The goal of 30 is still met only by pacing, and those for commits per core-second are still missed.**

## The problem
On virtual machines a segment costs about 95 µs: 65 in the tunnel and 30 in the daemon. That comes to nearly half of a transaction's CPU. [Pacing](paced-links.md) trades time for packets, so we looked for packets that buy nothing.

## The roofline
A transaction of the standard mix makes 3.8 calls to 2.5 other hosts.

| messages of one transaction, roughly | before | needed |
| --- | --- | --- |
| calls, returns and commits | 10 | 10 |
| the decision's appends and answers, with those of resting guardians | 7 | 7 |
| appends and words for the returns, in 3 entries | 20 | 20 |
| the same for the root's own records, in 1.7 entries | 10 | none, if other entries take them along |
| the packets that all those make, since a few share one | 44 | 35 |
| bare acknowledgements | 13 to 15 | 1 at 40 hosts, and [7 at 400](growth.md) |

So without waiting, the floor is 36 segments. Late proofs add up to 10, for the [spare witness](commit-roofline.md#the-slowest-of-two-guardians).

## Reads that draw no acknowledgement
Linux acknowledges at once when a read empties a socket, and two small segments have come since its last acknowledgement. A guardian answers an append on another link, and nobody answers its word, so that happened all the time.
A link now takes the first segment as before, only peeks at the second and third, and takes all with the fourth (`links/acks.rs`).

[We had rejected that](packets.md#acknowledgements) for its second system call. It needs none in the usual case, since the next ordinary read takes the peeked bytes along.

| trap | rule |
| --- | --- |
| A congestion window counts packets, and BBR's can be four. A sender that has filled it would wait 40 ms | The fourth segment is always acknowledged. TLS records stand for segments, since one read may bring several |
| Bytes that stay in a socket could close its window, and then no event would come | Under 2 KiB stay, and none on a link that has been silent for 100 ms |
| A peek never sees the end of the stream behind old bytes | A socket that is reported as closed is read |

## The root's records wait for a ride
A return is proved three hops and a server's time after its call. The root's record of that call is proved in two hops, so it left a hop too early. It now waits for up to two thirds of the quicker round trips, 2 ms at most, or until a return comes (`txn/batching.rs`).
A host at 150 transactions a second has another entry about every 1.5 ms. With round trips under 0.4 ms the timer would cost more than it saves, and nothing waits.

| `sim-load --hosts 18 --rate 2700 --seconds 2 --round-trip-ms 2.4 --hottest-rate 5` | entries for proofs | packets | p50, p99 in ms | with `--tail-ms 6` |
| --- | --- | --- | --- | --- |
| no wait | 4.7 | 43.8 | 12.0, 22.5 | 53.4; 14.5, 28.7 |
| half a round trip | 3.7 | 39.9 | 11.9, 22.5 | 48.5; 14.4, 28.7 |
| three quarters | 3.5 | 39.1 | 12.1, 22.7 | 47.8; 14.4, 28.1 |

## What each gains
`amalgam bench --services 30 --seconds 2` on 32 cores, in three alternating runs with seeds 7001 to 7003. The builds have no LTO and no profile, and each pair is one binary with a switch. Every history passed.
In the first run at 40 hosts 2 to 6% of the CPU was withheld, and in all others at most 1%.

| | | segments | p99, ms | daemons' µs |
| --- | --- | --- | --- | --- |
| 18 hosts, 2,700 a second, `--round-trip-ms 2,5 --hottest-rate 10` | neither | 58.1, 58.0, 58.8 | 40, 37, 36 | 4,093, 3,985, 3,978 |
| | peeking | 52.7, 52.9, 53.0 | 38, 36, 36 | 4,102, 3,993, 4,000 |
| | the same, in the second binary | 52.8, 52.9, 53.2 | 37, 37, 35 | 4,117, 4,009, 3,991 |
| | **and the ride** | 46.9, 46.7, 47.1 | 36, 37, 35 | 3,866, 3,793, 3,762 |
| 40 hosts, 4,000 a second | neither | 63.6, 64.7, 65.6 | 979, 67, 51 | 5,117, 5,055, 5,085 |
| | peeking | 57.7, 57.4, 57.2 | 144, 56, 37 | 4,980, 5,025, 5,036 |
| | the same, in the second binary | 58.2, 56.4, 57.9 | 1,200, 52, 56 | 5,101, 5,040, 5,082 |
| | **and the ride** | 56.4, 56.3, 56.3 | 116, 49, 44 | 4,911, 5,057, 5,076 |
| the same, with the setting | neither | 20.7, 20.6, 21.1 | 21, 22, 27 | 3,000, 3,024, 2,835 |
| | **peeking** | 18.1, 18.0, 18.1 | 20, 20, 20 | 2,972, 2,920, 2,886 |

On loopback an acknowledgement costs next to nothing, and round trips are too short for a ride. So neither change saves CPU there. What they save between machines is reasoned from the price of a segment.

## Tried, and not kept
These are the same runs at 40 hosts, each with peeking. [A patch](fewer-segments-trials.patch) has the switches.

| | segments | p50, ms | p99, ms | daemons' µs |
| --- | --- | --- | --- | --- |
| peeking alone | 57.7, 57.4, 57.2 | 20, 16, 13 | 144, 56, 37 | 4,980, 5,025, 5,036 |
| eight segments for an acknowledgement, and Reno | 56.5, 55.6, 54.7 | 19, 14, 13 | 118, 50, 40 | 4,973, 5,030, 5,030 |
| returns are always proved first | 51.4, 53.3, 52.6 | 31, 20, 10 | 546, 429, 31 | 4,926, 4,769, 5,095 |
| always paced at 2 ms | 36.8, 32.5, 34.7 | 33, 19, 21 | 446, 58, 79 | 4,787, 4,786, 4,762 |

- **Eight segments** save two more, but one lost packet leaves a smaller window than that.
- **Pacing a machine whose cores are full** was the lead that we believed in most. At 6,000 a second these builds fill all 32 cores. Forced pacing then took 61 to 66 segments to 40 to 51, and p99 was 1.9 to 2.7 s against 2.2 to 2.9.
  Two fifths fewer segments save only 5% of the CPU on one machine, and cure no jam. Between machines the gauge already sees the tunnel's queue. So we built no signal for full cores.

## Why the CPU did not move
At 40 hosts 57% of a daemon's samples are its own code. The allocator has 3.5%, and no function of ours has over 0.4%. One that only converts a number has 0.17%.
So we take the cost to be the fetching of cold code, which depends on how many functions a turn enters. Only the [guided build](guided-build.md) has changed that much.

| reasoned from profiles, and not built | at most | why not |
| --- | --- | --- |
| No flush after a word that does not complete its proof, which is about a quarter of all turns | 4% | A second path through the turn, in which a missed case is a stall |
| Guardians apply entries on another thread | 7% of the loop, and no CPU | Every reader of a guarded ledger would have to wait for that thread, for one more wake-up |
| Remembering whether a log holds a handover, and counters without hashing | 1% together | Below what we can measure |
