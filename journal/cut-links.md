# Cycles beside a cut link

Figures are from `amalgam sim-deadlock cycles stress ring`, seed 1, in simulated time.

## The problem
An independent check let transactions born on hosts 1 and 3 deadlock on hosts 0 and 5, and cut only the link 1-3, or only 0-5. No call
used either link, yet the cycle stood until its deadline. A search and a confirmation ask every host of the cycle directly, so they needed
links that the transactions did not.

We had not seen it because every judge excused it. The simulator cut single links, but left both ends out when it looked for
old cycles. The lab could only cut hosts off from all others, and `amalgam check` and the audit excused any fault on a member's host.
Now no cut excuses a cycle in the simulator (the old detector then fails seed 4967 of the first 6,000), and the lab has `cut_link`.

## The options
| option | verdict |
| --- | --- |
| Repeat a question through a guardian or a random host | Mends one cut link. But when two sites are joined by a few links, hardly any host is a relay (reasoned) |
| Flood an unanswered question along all the links of calls | Always arrives, but every dead host would cause a storm (reasoned) |
| Always follow the trees | Costs hops while nothing is cut, and their number grows with the square of a cycle's length (reasoned) |
| Repeat a question by way of its *informant*, and only so | Always arrives. But a longer way loses more: see below |
| **Repeat it both directly and by way of its informant** | Chosen |

The informant is the host whose letter said whom to ask. It always has a way there, since all that it can name is a callee, a queue of its own,
or the root of a transaction that came to it down a tree. A search remembers by which route each answer came, and so builds routes
from links that it knows to work. Nothing outlives the search, so no route has to expire. `crates/deadlock/src/routes.rs` has the argument.

| case | before | by the informant only | both ways |
| --- | --- | --- | --- |
| 100 cycles on 400 hosts with no links but their calls': median, worst | none broken | 228 ms, 449 ms | 228 ms, 449 ms |
| ring of 1,000 with no loss: time, messages | 690 ms, 276,370 | the same | the same |
| ring of 1,000, 5% of messages lost | 2.5 s | **3.4 s** | 2.2 s |
| 1,000 cycles with 5% lost and a silent host: median, worst | 113 ms, 0.9 s | 232 ms, 2.3 s | 187 ms, 1.3 s |
| messages for 300 cycles among hosts that take 50 ms | 1,007,981 | 1,007,466 | 1,003,296 |

The fourth row is the price. Questions for a silent host are now repeated twice over, which drains the budget of quick searches sooner.

Quick searches have since [given up repeats and detours](storms.md#the-detector), so all this now holds for sweeps, confirmations and clearances.
The first row is now 258 and 370 ms, and the fourth 462 ms and 1.2 s: after one lost message, a cycle usually waits for a sweep.

## What we guessed wrong
**That a route which has just worked will do for the confirmation.** It need not: [sweeps.md](sweeps.md#routes-that-did-not-last).

**That only the detector needed such links.** On real daemons, with four links of eight hosts cut, 100 of 826 attempts ended as `failure`.
A host deep in a tree watched the birth host as well as its superior, and aborted when it could not reach it. It now watches
its superior alone, which in turn watches its own. Two failures were left after that: a root asked a deep host for a voucher directly. A repeated
request now goes down the tree too.

One cut link still costs time. A quick search that meets it leaves the cycle to a sweep. Each sweep learns of it anew, by a silence of 50 ms, and each confirmation by one of 25 ms.
