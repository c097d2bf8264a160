# Lock jams: why one stall never ended, and what ends it now

> **Superseded** by [one rule](one-rule-for-jams.md), and that by [clogs](clogs.md), and that by [blockers](blockers.md). Two things from here still
> stand: queues are in order of age, and a jam is ended by turning newcomers away.

## The problem
The first runs of `amalgam chaos` gave no wrong answer, but 20 s of load took 50 s to drain. The smallest case was
`amalgam bench --seconds 8 --fault pause@2s+2s:0`, at 1,000 a second on 8 hosts. Commits in each second:

    971  999  586  604  788  325  214  163  131  ...  and 25 to 160 for the next 30 s, with up to 4,000 in flight

The backlog of the pause arrives at once. The holder of one hot lock then waits at the back of the next one's queue, so a
hand-over takes as long as a whole queue, or a deadlock. Throughput falls below the offered rate, and the queues only
grow. On real machines a single stall of 500 ms did the same. No promise forbids it, and it makes the system useless.

## The options
The machine was too busy for fine comparisons, so we compared policies in a throw-away event model: the standard mix's own
trace, calls of 0.3 to 0.6 ms, a fixed time to commit and to detect a cycle, and the driver's retries. One run each.

- **A**: 1,000 a second, commit 2 ms, detection 10 ms; host 0 stands still for 500 ms.
- **B**: 3,000 a second with the hot keys three times as hot, commit 4 ms, detection 100 ms; the same stall.
- **C**: 1,000 a second, commit 20 ms, detection 200 ms, no fault: the hottest key gets more than it can serve.

| commits in the last of 8 seconds (deadlocks in all) | A, of 998 | B, of 3,049 | C, of 998 |
| --- | --- | --- | --- |
| first come, first served | 470 (6,772) | jammed* | 142 (2,339) |
| the same, and victims back off | 636 (6,382) | jammed* | 125 (1,173) |
| those furthest along first | 361 (7,449) | jammed* | 111 (1,316) |
| whoever blocks the most first, known by magic | 998 (6) | jammed* | 428 (4,639) |
| oldest first | 998 (32) | jammed* | 140 (339) |
| first come, and a jammed lock turns newcomers away | 998 (40) | 3,084 (231), after 4 bad seconds | 988 (4) |
| **oldest first, and a jammed lock turns newcomers away** | 998 (18) | 3,106 (55), after 1 | 990 (2) |
| oldest first, and any queue of 8 that is 50 ms old turns them away | 998 (5) | 3,095 (63), after 2 | 975 (16) |
| oldest first, and a jammed lock aborts its waiters too | 998 (12) | 3,035 (38), after 1 | 965 (10) |

\* The graph grew until the model itself did not finish in 20 s.

No order of service is enough alone, not even one that we could not build. Some load has to wait outside, holding nothing.

- *Refusing at `begin`* is what we had planned, and was only reasoned about. A host does not know a transaction's keys
  then, so it would delay those that want no hot key too, and it cannot tell a jam from 20,000 honest waiters.
- *Any long queue* is the simplest rule, and would abort an honest convoy behind one slow holder.
- *Aborting waiters* clears a jam fastest, but it would break real cycles under another name than deadlock.

## What we chose
Queues are in order of age behind their head. A queue is **jammed** if it has 4 waiters, and since it was last empty has
been handed over twice and has lost a waiter to an abort for every 64 hand-overs. Then one may wait, and other newcomers
are aborted as `overload`. The jam ends when more find room than not.

On real processes, with other work on the machine, single runs:

| | before | first rule | final rule |
| --- | --- | --- | --- |
| pause of 500 ms, 1,000 a second | not drained after 40 s | all commit, p99 523 ms | all commit, p99 505 ms |
| kill for 2 s, 1,500 a second, hot keys twice as hot | | 32 deadlocks, p99 3.2 s | 6 deadlocks, p99 2.7 s |
| fsync 8 ms slower, so the hottest key is over its limit | | 96.0% commit | 98.8% commit |

## Wrong guesses
- Our first rule wanted more proof: 8 waiters, two losses, one for every 16 hand-overs. It cured the pause. But oldest
  first makes deadlocks rare, and those were its proof, so under lasting overload it fired late (C: 636 a second). A jam
  must be caught while the queues are a handful long; with a threshold of 32 waiters no rule helped.
- At first every waiter that left counted as lost. The audit put a few waiters with deadlines of 20 ms into four honest
  convoys: 4 timed out, and 645 of the 1,204 others were turned away. Now `End` carries the reason, and a timeout or an
  owner's own abort is no evidence.
- Letting a newcomer in because it is older than all who wait seemed fair, and made it worse: nearly every retry is.
- A jam that lasts a fixed time comes back at once, and one that any refusal renews would never end on a busy lock.

## What it costs, and what is left
A transaction that is turned away uses up a retry, and in a jam its age does not help it. A queue that loses nobody is
bounded only by deadlines, by design. Those who were already waiting still have to be untangled one cycle at a time, so a
slow detector makes a jam deep. Short queues for every lock of a server that has one jam helped at four times a key's
limit (2,700 a second two seconds sooner), and was left out because it could hit a convoy.

None of this cures a lack of CPU. With 40 hosts at 6,000 a second, while other work took half of the 32 cores, a run with a
pause of 2 s had not drained after 70 s: every refusal is retried, and retries cost CPU too. That needs a limit at `begin`:
see [overload.md](overload.md), which also covers a queue that loses nobody.
