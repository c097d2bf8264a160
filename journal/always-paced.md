# Links that are always paced

`packet_interval_us = 2000` takes the default commit from 44 TCP segments to 23, and saves a sixth of the CPU where packets are dear. A calm transaction takes 6 ms longer, so it is off unless an operator asks.
**We found no further packet that can go for free.**

> **Partly superseded.** A host that waits for cores now [paces its links by itself](busy-links.md), and a third of the bare acknowledgements did go for free.

## The problem
On [400 small machines](four-hundred-hosts.md) each segment cost about 100 µs in a tunnel. A machine that lost half of its CPU was past its capacity with the defaults, and that set the p99.
[The gauge](paced-links.md#when-packets-are-the-limit) held back only 1.8 of 43 writes there. It starts once a round trip has doubled, and the usual machine was just short of that.

## The segments, by kind
For each transaction, with `amalgam bench --hosts 40 --services 3 --rate 4000 --round-trip-ms 2,5 --hottest-rate 5`. One run of 3 s each. A packet with several messages counts in the first row that fits.

| | defaults | never a spare witness | returns always proved first | with `machines_are_never_rolled_back` |
| --- | --- | --- | --- | --- |
| calls, returns and commits | 8.7 | 8.7 | 8.7 | 9.1 |
| appends that are forced | 3.1 | 3.1 | 3.5 | 2.9 |
| appends for proofs | 11.0 | 10.7 | 12.3 | |
| answers to appends | 3.0 | 2.9 | 3.0 | 2.6 |
| guardians' words to a caller | 9.7 | 9.5 | 0.5 | |
| their words to their own ward | 4.9 | 4.8 | 10.6 | |
| all other data | 0.5 | 0.4 | 0.5 | 0.6 |
| bare acknowledgements | 7.0 | 7.0 | 6.5 | 2.4 |
| **in all** | 47.9 | 47.1 | 45.6 | 17.6 |
| p50, p99 in ms | 26, 47 | 28, 52 | 32, 56 | 15, 27 |

Every data packet there is one that a transaction waits for. The run on 400 machines had 43.4 of them, and 15.5 bare acknowledgements. [Peeking](fewer-segments.md) has since removed about five of those, and about seven answer a word on a link that is otherwise silent.
So what is left can only be shared, which takes waiting.

## What it gains
Three alternating runs of `amalgam bench --hosts 18 --services 3 --rate 2700 --round-trip-ms 2,5 --hottest-rate 5`, of 3 s with seeds 9200 to 9202, on 32 idle cores. The build has no LTO.
To stand for a tunnel, it spins for 30 µs at each read and write of a link. Every history passed, and at most 2% of the CPU was withheld.

| | interval | segments | p50, ms | p99, ms | commits per core-second |
| --- | --- | --- | --- | --- | --- |
| all hosts alike | none | 44, 44, 44 | 23, 24, 24 | 41, 43, 41 | 143, 141, 145 |
| | 1 ms | 30, 31, 31 | 30, 27, 27 | 55, 49, 48 | 153, 153, 155 |
| | **2 ms** | 23, 23, 23 | 30, 30, 29 | 52, 51, 51 | 164, 170, 170 |
| one host spins for 120 µs | none | 41, 42, 42 | 28, 27, 26 | 79, 76, 75 | 143, 145, 144 |
| | **2 ms** | 23, 23, 23 | 32, 32, 32 | 68, 68, 68 | 166, 165, 170 |

`sim-load --hosts 48 --rate 7200 --seconds 2 --round-trip-ms 2.2 --fsync-ms 1 --tail-ms 4 --hottest-rate 5 --cpu-us 25` sends about the messages that the 400 machines sent. One seed each:

| p50, p99 in ms; segments | all hosts alike | `--slow-cpu-us 60` | `--slow-cpu-us 80` |
| --- | --- | --- | --- |
| as before | 23, 55; 39 | 26, 392 | 28, 1,419 |
| **2 ms** | 26, 48; 23 | 27, 68; 23 | |
| a paced caller asks for returns that are proved first | | 25, 170; 38 | 28, 1,348; 42 |

It loses on calm machines with CPU to spare, and wins where some are near their limit. It also lengthens the hold of each lock, so it is not for hot keys. No host can tell which case it is in before the queue has formed.

An independent check ran `chaos` with the setting on all of 8 hosts and on five of them, each with and without `machines_are_never_rolled_back`, and once on 54 hosts. All five histories passed.

## Tried, and not kept
- **A caller whose links are paced asks its callees to prove first.** The words and their acknowledgements are about a third of a slow host's packets, so we believed in this most. It helped in one simulated case of two.
  With real processes, p99 was 76, 74 and 78 ms against 79, 76 and 75, and the rule hardly ever applied. A host that is slow from its start learns a slow base, and its gauge sees no queue.
- **No spare witness** saves one segment in 48 on this network, and costs 4 ms at p99.
- **Returns that are always proved first,** without pacing, save two segments for 6 ms. Most words merely go to the ward in place of the caller.
- **Words as datagrams** would save the seven acknowledgements of a wide fleet at no cost in time. We did not build it: it needs a second port, keys of its own, and a way back to TCP when a firewall drops them.

## Had the setting become slower?
[Three runs](four-hundred-hosts.md#the-changes-that-followed-on-one-machine) with `machines_are_never_rolled_back` had suggested so. These are nine more of each, in turn, with seeds 8100 to 8108: 40 hosts of 30 services at 6,000 a second, without LTO.
The runs in brackets had 1 to 7% of their CPU withheld.

| | p99, ms | median of the calm runs | commits per core-second |
| --- | --- | --- | --- |
| `e5233c8f` | (64), (78), 32, (38), 27, 34, 44, 33, 39 | 33 | 266 to 280 |
| `fdd6a935` | (95), (50), 41, (45), 31, 31, 31, 53, 54 | 36 | 258 to 273 |
| that, without peeking | (442), (56), (50), 34, 36, 32, 50, 33, 36 | 35 | 259 to 276 |

The seed and the hypervisor move p99 far more than the build does: the later one was better in three rounds of nine. It does take 3% more CPU, with or without peeking, on a machine that these runs nearly fill. We undid nothing.
