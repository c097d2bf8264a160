# The history checker

## The problem
A five-minute run at the target rate has 18 million attempts. Its checker must be quick enough to run after every
benchmark, and an alarm must be worth believing: one that is sometimes false gets ignored, or gets its limits loosened.

## Order
| option (the first two only reasoned) | trouble |
| --- | --- |
| search for a serial order, as linearizability checkers do | exponential in the attempts that overlap, and thousands do |
| an edge for each pair of commits that did not overlap | 10^14 edges |
| **read each cell's order from what its writes replaced; send the clock's edges through a chain of acknowledgements** | the cell must return its old value, which the trace format demands anyway |

That leaves one sort of all operations by cell and one depth-first search. Edges carry no label; the reason for each is
found again for the few that end up in a counter-example. Measured on serial histories of the standard mix (400 hosts,
60,000 a second), with 8 threads on a machine that others were loading, one run each:

| attempts | cells | check | its CPU | the history in memory | peak | report |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9 million | 2.4 million | 1.7 s | 7 s | 0.8 GB | 1.0 GB | 1.3 s |
| 4.5 million | 8.6 million | 8.8 s | 42 s | 4.0 GB | 4.9 GB | 6.3 s |
| 18 million | 24 million | 50 s | 170 s | 15.6 GB | 19.1 GB | 30 s |

The smallest is 935 MB as JSON and loads in 4.2 s. Memory is the limit, and four fifths of it is the history itself.
Numbering the cells while reading would shrink that, at the price of a second set of types; nothing needs it yet.

## Jams
Those histories were calm. One of 650,000 attempts in a jam of plans, beside faults, was never finished. Three searches grew with the square of a key's queue:
each long waiter looked at every holder and every excuse of its key, each pair of a long waiter and a holder was kept as a wait, and the excuses were worked out anew for each operation.
Now a waiter finds its part of the sorted times by bisection, only those count as holders who held for 3 s, and excuses are kept for each pair of hosts. No verdict changes.

We recorded two real jams of 8 hosts, with a key at 400 a second, a kill and a cut, and laid 50 copies side by side. These are single runs of a development build, with 8 threads on a busy machine.

| 400 hosts | attempts | loading and checking | with the report |
| --- | --- | --- | --- |
| the standard mix | 2.6 million | 15 s | 90 s |
| as plans | 1.9 million | 19 s | 110 s |

The report's search for bystanders still grows with the square of a key's rate, and only runs beside faults.

## Volatile cells
A kill starts a new chain of versions, which we call a life. Our first sketch had separate rules for volatile cells. They
fell together once we asked a single question, "may this life have ended before that time?", whose answer for a
recoverable cell is always no. What counts is when a write was *made*, not when its commit was acknowledged: a volatile
server may vote, die and lose the write long before the owner hears "committed". Lives are also ordered among themselves,
which is what catches a commit whose read lock died with its server.

## Two bounds for waits
A history does not show the lock tables. So there are two rules, and each errs towards silence.

| | a wait counts if | used for |
| --- | --- | --- |
| may have been | an operation was unanswered while another attempt had sent a conflicting one and not ended | a victim's cycle must be possible, with all its waits at one instant |
| must have been | an operation that is not nested was unanswered while another attempt was known to hold the lock, and no fault stopped the calls of either | no such cycle may last 3 s |

The first was looser than we thought. A test that expected a false victim passed, because two requests for one cell
overlapped and so each "may have" waited for the other. We now also use that nobody gets past an attempt which goes on to
commit. Two aborted attempts can still look that way, so the simulator, which sees the true graph, is the stricter judge.

Not adopted: requiring that the victim's own operation was never answered. Another abort can break the cycle between its
confirmation and the kill, and that victim was still in a real cycle.

## What faults excuse
A history has no word on when a host had recovered, and the format none on who guards whom.

- Without the groups, one host out of action is no excuse and two are. Our driver adds `replica_groups` to the header, and
  then the majority is counted exactly.
- A dead host is no excuse for its own transactions, since that is the case the promise exists for. Nor is one that is paused, cut
  off or on a stalled disk: its owner must hear `unknown`, and the other hosts the outcome. We first excused those, and so
  passed a history that was doctored to 14.5 s.
- A cut takes only its smaller side out of a group. Cut links are an excuse only if no replica still reaches a majority. We first took one end of each
  out of the group, and so [passed a decision of 14.8 s](bugs/checker-excuses-cut-links.md). That rule remains for groups that the history does not name.
- A recorder on one of several machines can ask only that machine's hosts. It lists them as `informants`, and a fault that parts all of them from the
  majority is an excuse.
- A cycle is excused only while a fault hits a host, a server or a link that its own calls use, or one of its hosts has no majority. It is
  judged before such a fault and after it. A slow disk is no excuse, since the detector uses none.
- The audit follows the same rules, but does not excuse a cycle for a lost majority, or anything for a slow disk. With three replicas it lets one be away,
  unless another has restarted and may still be at the gate.
- The 5 s start again whenever an excuse ends. A restarted host counts as absent for 5 s more, and a disk as stalled from
  0.1 s an fsync. Both figures are guesses on the lenient side.
- Whatever was excused is counted and printed as "not judged".

## What it cannot see
A mix that only an attempt which later aborted has seen; each of its answers must still be committed and fresh. A cycle that
runs through a nested call. A timeout that came late, since the history has no deadlines. A stall of the recording
machine, which looks like a slow system.

## First catch
On our first run under faults (8 hosts, 1,500 a second, a kill and a pause) it found 30 decisions of 5 to 9 s during the
lock jam that followed. The machine was badly overloaded at the time, so that run alone does not show the cause.
Once jams were shed, the same command kept every promise, and its slowest commit call took 73 ms.
