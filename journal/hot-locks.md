# How long a hot lock is held

> Learners went with [the commit with one force](one-force.md), and are back as [watchers](paced-links.md). The rest stands.

## The problem
With the coordinator log, 16 VMs no longer jammed, but p99 was up to 2.5 times that of the bare pattern, and seconds when the hypervisor withheld a
seventh of their time. The histories said where. Of the slowest 1%, 92% had been retried, and about 60% touched one of the 25 hottest keys.

| a step of a transaction, in ms | p50 | p99 |
| --- | --- | --- |
| `begin` | 0.3 | |
| a call to a server on the owner's host | 0.4 to 0.5 | |
| a call to a cold key on another machine | 2.9 to 4 | 18 to 30 |
| the commit | 3.4 to 5 | |

A hot lock is held for the return, the owner's other calls, the commit and the outcome's way back: about three round trips. The hottest key is wanted every 20 ms.
So it is near its limit on good machines, and past it on bad ones.

## How to measure on machines that drift
Two runs a minute apart differ by more than most changes do. So we put every option behind a switch in one binary, and had all machines toss the same coin for each
switch every second or two, through runs of 95 to 190 s. The logarithm of each period's percentile, regressed on the switches, gives each one's effect.
That is how we could see 5% on machines that drift by 100%. `7d73f00` has the mechanism, and five of the switches.

It cannot show an effect that takes longer than a period to build up, such as a jam. Whole runs must confirm the result, and [did](benchmarks-before-rollbacks.md#many-machines).

## Options
16 VMs of 8 cores, 64 hosts, 9,600 a second, no LTO. The hypervisor withheld 8 to 14%. The standard errors are about 2, 4 and 6%.

| change in | p90 | p97 | p99 | |
| --- | --- | --- | --- | --- |
| **queues of two turns, not three**: keys past their limit | -23% | -20% | -14% | kept |
| the same, keys near their limit | -20% | -29% | -23% | |
| **the replicas tell a host where the transaction had to wait** | -6% | -9% | -15% | kept |
| they tell only where it is a blocker | -12%, 0, -2% in three runs | | | not to be told from noise |
| **a stuck blocker pings no sooner than it could yield** | -2% | -5% | -8% | kept, since it is less work |
| no search when a wait begins, only when its lock stands still | -4% | -5% | -5% | within the noise; but see [storms](storms.md#that-was-not-enough) |
| longer queues for blockers and retries | +17% | | | |
| no guardian rests | | | +34% | and 7% more p50 |
| a larger budget for retries | | | | 24% more p50 |

These showed nothing: no pace for fsyncs, pauses of a half or once the age, yielding after 12 or 50 ms, serving first whoever has waited elsewhere, and waking the
resting guardian for a blocker.

Short queues win because a waiter holds its other locks. One that is turned away holds nothing, and its retry is soon back.

### Learners
A host where the transaction had to wait is named in the decision, and the replicas send it the acknowledgement that they send to the leader. It counts them
as the leader does, and lets go half a round trip sooner. It costs a few packets for each transaction that waited, and none for the others.

The trap is a replica that acknowledges and then loses its disk. `txn/tally.rs` has the rule against that. The gate's model and the replicas' fuzzer each have a learner, the model
loses a commit without the rule, and there are four planted bugs.

### Letting go at the request to commit
This was our own first suggestion, and we did not build it. If the lock passes on before the decision is safe, the next holder reads a value that may yet be lost. There are three things to do about that.

| | |
| --- | --- |
| reply with that value | An owner could be shown the effect of a transaction that aborts, against promise 1 |
| decide on the condition that the other commits | One group's decision then waits for another group's majority, against promise 2 |
| hold the reply until the other has committed | This is safe. But the reply is what the next holder waits for, so it gains only the time of one local call beyond a learner |

To see what we were giving up, we measured the bound: a switch that simply commits hot locks before the force, which is wrong.

| commits a second on one key; 32 cores that were noisy, no LTO | |
| --- | --- |
| without learners | 350 to 670 |
| with them | 350 to 780, and about 800 when calm |
| and no search at first, no resting guardian and no pace | 820 to 900 |
| the unsafe bound, offered 4,000 | 1,300 to 1,500 |

So even a wrong system would miss the goal of 2,500. Under an exclusive lock the holder must hear its reply and ask to commit before the next can have the key, and that is six hops.
A key that needs more needs updates that commute.

### Which core a host runs on
A call wakes four processes, and the kernel wakes each on an idle core, which a hypervisor must first schedule. If a host's processes share one core, they hand it to each other.

| `bench --pin` | p50 | p99 | CPU |
| --- | --- | --- | --- |
| one core for each host, with its owners; two draws of machines | -15%, -9% | -37%, -22% | -8% |
| two cores | -6% | -26% | |
| all hosts of a machine on four | nothing | nothing | |

In three later rounds of whole runs it saved 7% of the CPU, and p99 was no better. It is how the lab shares a machine, and no change to the system. So it is not the default, and the benchmarks show it separately.

## What we guessed wrong
- **That the coordinator log had made learners needless.** We had [built them before](awaited-locks.md), and dropped them in the rewrite without measuring.
- **That the blocker's mark would name the hosts to tell.** It comes only after somebody has waited 2 ms, which for many hand-overs is too late. Having had to wait is the better sign.
- **That false `failure`s in long runs came from stolen time.** They began after two minutes in every run, and were [one link that had stalled](links.md#segments-larger-than-the-window).
