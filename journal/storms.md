# Storms that only a large fleet has

## The problem
Sixteen VMs held their target, so we went to 100, with 400 hosts at 60,000 a second. In health p99 was 31 ms. But three runs of five fell into a jam that no smaller fleet had shown.

| run | what happened |
| --- | --- |
| one machine is cut off for 4 s | Bystanders noticed nothing during the cut. When it *ended*, the whole fleet's commits fell to 60% for 8 s, and their p99 was 15 s |
| 20,000 waits | One machine fell behind, and the fleet committed a quarter of its load for 30 s |
| 1,000 hosts | Nothing committed after the first second |

No machine's processors were over half busy in the first. But the returning one had sent 808,000 of the detector's letters, twelve times as many as any other, and the
others' searches had been left without an answer three million times. In the third run, links timed out by the ten thousand, and the kernel reported a flood of SYNs.

So both had one cause. **Every kind of nagging had a budget for each sender, and none for each receiver.** With 64 hosts, all the budgets together are a nuisance to one slow
machine. With 400 they are several times what it can read, so it stays slow, and so the nagging goes on.

## The detector
Waits pile up behind a slow host, so every quick search leads there. Each repeated its question four times, directly and by a detour.

| option | |
| --- | --- |
| a smaller budget for each host (reasoned) | it would have to shrink with the fleet, and small fleets need the large one |
| a window of unanswered questions for each peer (reasoned) | 400 windows of even four questions are a queue of 60 ms, which is enough to keep locks standing |
| **repeat nothing, and spare for 400 ms a host that has left a search without an answer** | it takes code away, and a slow host gets a sixteenth of the questions |

A quick search is only a short cut, since a sweep will come. The repeats were from the time when sweeps were weak. Taking them out showed that sweeps were still too slow
[beside cut links](sweeps.md), which the repeats had hidden.

The model shows the same storm once it has 400 hosts. It takes three minutes:

```sh
amalgam sim-load --hosts 400 --services 6 --rate 60000 --seconds 7 --round-trip-ms 2 --tail-ms 8 --cpu-us 25 --fault cut@1s+3s:20-23
```

| | before | after |
| --- | --- | --- |
| bystanders' p99 in the three seconds after the cut, ms | 1,133, 504, 294 | 770, 39, 30 |
| the detector's messages, and pings, for a transaction | 1.8, 1.0 | 1.0, 0.5 |
| with `--cpu-us 60`, past the keys' limit: commits in the eighth second | 14,486 | 53,818 |

We then tried more in that model, with 200 hosts of which four pause for 0.5 s. It gives p99 in the second after the pause, in ms. Health was the same in all.

| | | |
| --- | --- | --- |
| as above | 154 | |
| **a silent peer is pinged every 300 ms, not 75** | 57 | kept, at 200 ms, which is the pace for one that is down |
| no quick searches at all | 64 | a deadlock would stand for half a second, unless its members can yield |
| only from a wait against the order of age; only once a lock stands still | 80; 102 | too little to trust a model for |
| one repeat of a whole search, not five; no mark for thrashing; later pings for a clearance | 123; 147; 159 | nothing |
| three times the budget for retries | 260 | |

### That was not enough
On 100 VMs again, the fleet jammed for 8 s with no fault at all, when the hypervisor withheld 40% from one machine. Unanswered searches were down to a sixtieth, but the detector
still sent 2.3 messages for each transaction of the run, nearly all in those seconds. That is about as many as the transactions themselves send. We had read the row "no quick searches at all"
as a trade, and it is none for most owners. One that can yield gets a clearance as soon as it is stuck and holds others up, and that finds its cycle. So **no search begins at
a transaction that can yield.** Its deadlock stands for some 30 ms longer, and the fleet has about 15 of those a second.

| 400 hosts in the model, `--cpu-us 40`, and four pause for 0.5 s | before | after |
| --- | --- | --- |
| p99 by second, from the one before, ms | 54, 3,927, 4,093, 3,565, 2,240 | 53, 1,201, 300, 35, 37 |
| the detector's messages, and pings, for a transaction | 5.6, 2.3 | 0.15, 0.26 |

With one machine that is slow for good (`--hosts 200 --cpu-us 30 --slow-cpu-us 130`), the others then go on at a p50 of 12 ms. Nothing more helped there. Pinging only after
100 ms, fewer pings for clearances, and yielding to a host that is slow but not silent each made p99 worse.

The rarer pings had a fault of their own. A host that was back on a new link stayed down until the next one, so its first transaction voted plainly. A test of crashes noticed, in 13 runs of 24.
Such a host is now pinged at once.

## Dials
A peer that is down is pinged, and a ping without a link is a dial. So a host that had lost its links made up to 500 handshakes a second, and ten of them did on each machine.
Sixteen VMs with 25 hosts each have as many links on a machine as 100 with ten, and collapsed in the same way.

| option | |
| --- | --- |
| pauses that double for each peer (reasoned) | the end of a cut would be noticed late |
| a fixed rate (reasoned) | a restart needs 400 links at once |
| **sixteen dials at a time, each for 250 ms at most** | over a thousand a second while peers answer, and 64 while they do not |

The replicas' messages and inquiries pass that queue, since promise 2 rests on them. On those 16 VMs the links then held, where before thousands had timed out and nothing
committed after 10 s. That run was still slow, with its hot keys past their limit.

**It did not cure 1,000 hosts.** On 100 VMs their links timed out as before. So dials were one cause, or only a symptom. We suspected a limit on packets in the machines' network, but
one carried 70,000 a second without loss. That is also the next clue: with 25 hosts on it, a transaction took four to seven times its usual segments.

## On 100 VMs, with all of it
| a machine is cut off for 4 s | at first | no repeats | and no searches from those who can yield |
| --- | --- | --- | --- |
| bystanders' worst second, ms | 15,101 | 17,314 | 67, or 101 before the cut |
| the detector's messages, and pings, for a transaction | 2.5, 1.2 | 2.3, 1.0 | 0.08, 0.19 |

Each is one run, on other VMs. [The benchmarks](benchmarks-before-rollbacks.md#many-machines) have all of them.

The price is larger than we had reasoned. An independent check found that cycles among owners who can yield are now broken at a p99 of 363 to 458 ms, where others take 8.
Part of the cause is that long work may stand still for a quarter of its age before it counts as stuck; we have not measured the rest. To search from first tries that are no longer young is untried.

## What we guessed wrong
- **That 16 VMs show every jam.** They show those of locks. A storm grows with the number of hosts that can aim at one.
- **That the repeats were the storm.** They were the count that stood out, but without them the real fleet sent nearly as much.
- **That a fault is at its worst while it lasts.** A dead host is cheap, since calls to it fail at once. One that is back and slow is not.
