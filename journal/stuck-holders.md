# Nobody who can yield waits behind a stuck holder

> Since then [a holder is stuck after 100 ms, and tries are wary later](giving-way.md).

## The problem
On 400 real machines the standard mix collapsed within three seconds, even with `machines_are_never_rolled_back` and as plans. Commits fell from 60,000 a second to 7,000, and never came back while the load lasted.
A typical transaction that still committed had spent 885 of its 1,216 ms waiting for locks, and only 36 on its calls and its commit. So the machines mostly waited for each other.

[The cap](one-cap.md) counts waiters, and lets two into any queue. Each of them holds about three other locks. In a stall of some milliseconds nobody else asks for those.
In a stall of a second, a third of all requests go to keys that are asked for again in that time. So each waiter draws more than one further waiter, and the tree grows for as long as there are keys. A fleet of 24 hosts runs out of warm keys, and recovers. One of 100 does not.

## The rule
Bound the *time* in which a lock gathers waiters, and not only their number. A holder is *stuck* if it has taken no lock at that server for 50 ms. A try that can yield then goes into the lock's [line](lines.md), even if the queue is empty, and is invited when the holder lets go.
A waiter now draws only those who come within 50 ms, however long the stall lasts. Nobody who already waits is aborted, so a cycle still ends as a deadlock.

It applies only to *wary* tries: those of a host that has lately had a twentieth of its fresh work turned away. On a calm fleet a transaction still waits behind a slow holder.
Overlapping slow readers could keep a lock stuck for ever. So the oldest in line may join an empty queue when it asks again by itself, after 2.5 s. [It may have given up](bugs/slow-readers-starve-wary-writers.md), so a line that has stood still for as long invites again.

## What it gains by itself
Single runs of `amalgam sim-load --services 10 --round-trip-ms 2.3 --tail-ms 8 --cpu-us 30 --never-rolled-back --drain 0`, on one build with a switch. They are from before the exception for the oldest.

| commits in each second | without | with |
| --- | --- | --- |
| `--hosts 100 --rate 15000 --seconds 5 --seed 2 --fault pause@500ms+900ms:8,21,44` | 13,170, 9,504, 11,687, 9,440, **9,031** | 13,214, 11,236, 15,190, 15,603, **15,800** |
| the same for 3.5 s, with seed 1 and hosts 5, 17 and 40: in all | 41,652 | 46,303 |
| `--hosts 36 --rate 5400 --seconds 5 --hottest-rate 150`: in all | 25,004 | 24,927 |

In the first row, 22,364 transactions had not committed when the load ended, against 4,153. The p99 stays at seconds in both, since three hosts stood still and the hottest keys have a backlog.
With every try wary from the start, the second row had 46,676. So the condition costs little.

Its price is more refusals where stalls are short. With 48 hosts of which six lost 30% of their time in slices of 100 ms, there were 13,113 against 10,660, for the same commits and p99.
**It has not run on many real machines.**

## Wrong guesses
- That a small fleet would show the gain. At 24 to 60 hosts a first form of the rule changed commits by under 3%, and we nearly dropped it.
- That a shorter time is safer. With 25 ms and round trips of 4 ms, a healthy fleet of 24 had 44% more refusals. The 50 ms are a constant, so with round trips of tens of milliseconds a wary try hardly ever queues.
- That the rule could spare empty queues, as the simulator's judge of refusals demanded. In a model of the locks alone that gained nothing. The judge now allows such a refusal only for a wary try whose owner can yield, at a lock that another holds against it.
- That the server must know whether the holder itself waits. In that model, perfect knowledge served 3% more of the hottest keys' demand.
