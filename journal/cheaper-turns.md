# Less CPU for each turn of the daemon

Passing over idle parts and reusing buffers saves 7% of a daemon's CPU with the defaults, and 3% at saturation. We had hoped for twice that.
What is left is spread so evenly that only the compiler, the allocator and fewer packets can take much of it.

**Taken together with the other changes of the same time, the plain build is no cheaper than 0.3.0's:** 232 to 236 commits per core-second at 40 hosts, against 235 to 238, in alternating runs. The extra packets for hot locks and the new parts probably took the gain. That was not traced.

## The problem
A transaction cost the daemons 4.75 ms, on twelve hosts with six replicas, where `7223469` took 2.0. It takes 39 turns, 166 system calls, 1,300 allocations and about 2,000,000 instructions, and copies 780 KB.
A third of those instructions looked for work. Every turn flushed a dozen parts, six groups and the cleaner, asked 18 timers and rebuilt the marker.

## The roofline
At 150 transactions a second a daemon is asleep when nearly every message comes, so its code runs cold, at a quarter of an instruction a cycle.
A small message between two sleeping processes cost 29 µs by TCP and 22 by a Unix socket. The figures for forces and warm instructions are estimates.

| for one transaction, in the daemons | defaults | `machines_are_never_rolled_back` |
| --- | --- | --- |
| packets, and 10 local exchanges | 44: 1.5 ms | 16: 0.7 ms |
| four forces | 0.25 | 0.25 |
| 600,000 warm instructions | 0.2 | 0.2 |
| **the floor** | **2.0 ms** | **1.15 ms** |
| measured after this work, without LTO, on a crowded machine | 4.5 to 4.7 | 2.4 to 2.5 |

So the floor with the defaults is about what `7223469` takes in all. No work on the code alone can reach that build's CPU: only fewer packets can.

## What each change gains
Builds without LTO ran at the same moment on the same four cores of a crowded machine: twelve hosts, cool keys, 80 a second. These are the daemons' µs for a transaction in three runs. Each row includes those above it.
A quicker build shares fewer packets, which hides some of its gain.

| | defaults | by itself | with the setting, and 30 services on a host |
| --- | --- | --- | --- |
| before | 4,888, 5,015, 5,054 | | |
| idle parts are passed over, and empty wake-ups take no turn | 4,732, 4,771, 4,820 | −4.2% | |
| small buffers are reused | 4,693, 4,732, 4,732 | −1.2% | 2,641, 2,514, 2,538 |
| the groups are flushed only after an input, and servers looked at only when room is short | 4,528, 4,684, 4,703 | −1.7% | 2,498, 2,414, 2,482: −3.9% |

With six hosts at saturation, where a turn carries many messages, all three together took 858 and 875 µs to 825 and 853.

### Against `7223469`
Three alternating runs of 3 s, or 2 s with eight hosts, on 32 idle cores, of which up to 4% was withheld. All builds are without LTO or a profile, and this one has no paced links yet.

| | p99, ms | commits per core-second | of `7223469`'s |
| --- | --- | --- | --- |
| **40 hosts of 30, 6,000 a second:** `7223469` | 7.9, 8.6, 8.2 | 408, 401, 408 | |
| defaults | 2,653, 2,286, 2,267 | 186, 194, 194 | 0.47 |
| with the setting, and only the first change | 113, 36, 43 | 275, 268, 273 | 0.67 |
| with the setting, and all three | 46, 39, 55 | 281, 283, 282 | 0.70 |
| **8 hosts on 16 cores, 12,000:** `7223469` | 18, 15, 14 | 1,004, 983, 982 | |
| defaults | 4,976, 4,950, 5,391 | 368, 380, 359 | 0.37 |
| with the setting | 2,496, 2,867, 2,869 | 620, 546, 556 | 0.58 |

**The goals of 0.8 and 1.1 are missed by this work alone.** The rows that jam also pay for aborted work. We did not search for the highest rate that eight hosts hold.

## How a part is passed over
| design | gain | why, or why not |
| --- | --- | --- |
| Each kind of input names the parts that it touches. All run every 20 ms | 11%, in a trial | A list that every new message and timer must be added to. A missed entry is a stall. The trial also skipped the marker and the check for a rollback |
| A wrapper that sets a flag on each mutable borrow | not built | Every part is borrowed in every turn, as part of the context |
| **A part says from its own state whether it is idle** | 4% | Chosen. There is no flag, and a part without such a method runs as before |
| **For the replicas, borrowing a `Turn` is the flag** | 2 to 4% | Chosen as well. Half of all turns only add records to a batch |

The first choice changes nothing that a host does. So the simulator runs seeds with and without it, and demands the same trace, line for line. That is stricter than a look at one turn's outputs: it also catches a timer that is set a turn late.

The second cannot be checked that way, since a few of the disk's chores have no timer and ride on any flush. So a flush is whole at least every 10 ms while there are turns, and debug builds assert in each skipped one that no group's timer has changed.
We first believed that no group could change without a `Turn`. The assertion refuted that in 45 tests: the end of a readback changes a group's timer from outside. Now nothing is skipped unless every group only leads or follows.

The marker is still compared, and the VM's generation still checked, in every turn. Together they cost about 1%.

## Where the rest goes
These are shares of the daemons' samples without LTO, after the first change. Allocation, which is about 10% in all, is counted where it happens.

| | twelve hosts, 400 a second | six hosts at saturation |
| --- | --- | --- |
| the kernel, half of it for writes to sockets | 26% | 22% |
| decoding and encoding messages | 8 | 11 |
| applying entries on six replicas | 7 | 13 |
| the rest of Raft | 10 | 7 |
| transactions | 9 | 15 |
| TLS | 7 | 5 |

- **Boxing large messages** was not built. A message takes 448 bytes, and would still take 352. All of `memcpy` is 3%, and no caller has more than 0.2%.
- **Applying entries** is nearly half decoding. A trial that had guardians apply in bulk gained 2%, and made their ledgers later. Smaller maps in the ledger promise 1%.
- **Two things grew with a host's servers.** The look at each server's room took 0.9% with 30, and is gone. The sum of the room that other servers were promised, for each write, takes under 0.3% and stays.
- **A second thread** was not built. At saturation, reading, decrypting and decoding are 13% of the one thread, and encrypting and writing another 13%.
  So a thread for the links could raise the highest rate by a third at most. Below that rate it would add two wake-ups to each packet, which cost as much as the packet.

## The durable writes
A commit takes four forces: one on each disk of a quorum, since the other two guardians rest. Each force is two durable writes, for [the mirror](mirror-cost.md). At 6,000 a second that makes 48,000, before any are shared.

We counted them in a run of 6,885 commits on 18 hosts, with the setting. The logs were asked for 6,195 forces, and began 19 unasked. The disks made 21,276, so 3.4 for each, and no more than a quorum needs.
Another 944 single writes named a log's end in a label. Those are four a second on each host, whatever the load, so 0.3% of the 48,000.

**None is spare.** A quorum cannot be smaller, and [one write cannot replace the mirror](mirror-cost.md#why-one-write-cannot-pass). In a trial, forces 3 ms apart saved no CPU and made the median 16% longer.
We removed only a turn: the event loop no longer takes one when the first of a force's two copies is done.
So [the core that finishes the writes](commit-roofline.md#the-core-that-finishes-the-writes) remains a limit for forty hosts that share a disk. A host with a disk of its own makes 1,200 a second at that rate.

## Trials that failed
Each ran beside its base, with fat LTO, on twelve hosts.

| | daemons' CPU |
| --- | --- |
| one io_uring call for all of a turn's writes to sockets | +2% |
| spinning for 50 µs before a wait | +39% |
| a mapped marker, and fewer socket options | the same |
| a nap of 250 µs before each wait, without LTO | −7%, and the median 13 to 50% longer |
| a way around raft-rs for plain appends | −2%, for a second path through Raft |
| datagrams for the guardians' words | −1%, for a second transport |
| forces without io_uring's workers | −1.5%, and the loop may block |
