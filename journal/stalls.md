# One stall, and a cluster that never recovered

> **Superseded** by [blockers](blockers.md), but for the budgets of messages.

## The problem
Our first run on real machines (8 VMs of 8 cores, 32 hosts, 4,800 a second) was healthy for five seconds. Then one VM stood
still for about half a second, as those did every ten or twenty seconds, and a third of all transactions never committed.
No answer was wrong. [Lock jams](lock-jams.md) tells the lock table's part of the cure. This is the rest.

To find it we counted messages by purpose, and repeated the stall with `--fault pause@4s+500ms:4-7`. One run each:

| | packets a transaction | of them the detectors' | aborted tries | what happened |
| --- | --- | --- | --- | --- |
| no stall | 29 | 0.2 | 1 | p99 16 ms |
| oldest first, and jammed locks turn newcomers away | 310 | 248 | 251,000 | a third never commit |
| and a budget of questions, and haste (below) | 153 | 72 | 257,000 | half never commit; it began at start-up, before the stall |
| and a budget of messages, and tokens for retries | 40 | 8 | 10,700 | all commit, p99 2.4 s, drained in 3.5 s |

Each row is the same loop. Something multiplies the packets; the network between these machines saturates at about twice
the normal load; a commit takes 13 ms instead of 3.5; so hot locks are held three times as long, and serve fewer than
arrive; and that causes more of the same something. Removing one multiplier only showed the next. Turning newcomers away had
itself become one: each refusal was retried, and each retry cost nearly a whole transaction's packets.

## Retries
| option (the last was built) | trouble |
| --- | --- |
| a longer backoff in the client | every client must get it right, and a backlog then drains no faster than the backoff |
| a jammed lock gives each refused transaction a time to come back | covers locks only, and a transaction with two hot keys needs two appointments |
| refuse retries at `begin` when too many fail | uses up the retries of a client that has few |
| **a retry waits for a token before it begins, and commits earn tokens** | a retry may wait for up to a second |

A retry that commits gives its token back, so a backlog drains as fast as it can succeed. Retries that fail are held to a
quarter of the commits, and twenty a second. Victims of deadlocks need no token: what stopped them is over.
One line for all retries [turned out badly](retries.md) when a host came back.

## Haste
A transaction that calls a silent host keeps its locks elsewhere until that host counts as down, 350 ms later. On paper,
each hot lock so held stops 40 transactions a second, which hold 0.4 hot locks each. So the stuck set grows by a factor of
*e* every 60 ms, and in 350 ms takes every hot lock of a fleet of any size.

Less patience for everybody would abort transactions on every busy machine. So only one that others are waiting for gives up
early, after 50 ms of unanswered pings. We call that *haste*. We did not measure this step alone.

## At 200 hosts it all came back
On 50 VMs, at 30,000 a second, one stall again ended in collapse. There were two more causes.

**Our own alarms.** With 200 peers nothing batches, and a jam bred 25 pings and 73 detector messages a transaction. Answers
took 30 to 100 ms, so healthy hosts looked down. Pings now have a budget and slow down with the round trip, and the
detector's budget is a third of what it was. The network then stayed up, and the locks stayed stuck: 50 commits a second
long after the load had ended, 3,300 timeouts, and a cycle that lasted over 3 s, which is a broken promise.

**Every hot lock held by a waiter.** Each cycle that was broken handed a lock to somebody who closed the next. Trying a
rule on the machines took two minutes, so we wrote a throw-away event model: the same trace, 1.2 ms each way, four hosts
stalled for 500 ms. One run each; *harsh* is a stall of 2 s and 1.5 ms each way.

| rule, on top of oldest first and jammed locks | refusals before the stall, of 60,000 | recovers | harsh |
| --- | --- | --- | --- |
| none, or more haste | | no | |
| a busy lock that has stopped turns newcomers away (we had just built this) | | no | |
| a busy lock whose oldest waiter is 30 ms old does | 45 | no | no |
| no busy lock ever has more than 3 waiters | 136 | yes | no |
| the same with 2 | 468 | yes | yes |
| a wait for a busy lock times out after 100 ms, with refusals | 37 | yes | yes |
| **the holder of a stopped busy lock is aborted if it waits, outside any cycle; with refusals** | 37 | yes | yes |

Turning newcomers away works only if it is always on, and then it aborts nearly one healthy transaction in a hundred. Somebody who already
waits has to go. A timeout on waits is the simplest way, but would end real cycles under another name. A lock has *stopped* if it used to
change hands and no longer does. The server reports its holder, a search must show it to be in no cycle, and only then is it aborted as
`overload`. A lock that was not changing hands is never touched, so a convoy behind a slow holder is safe.

On the machines the same stall then drained in 2.5 s. An independent check at once found that our search skipped some
waiters, so that a member of a cycle could be aborted as `overload`. Now any gap in the search spares the holder.

What is left is a heap of rules (haste, tokens, jams, stops, deadlines, admission) where one would like a principle. Each
cured a collapse that we had measured, and [one rule](one-rule-for-jams.md) has since replaced jams, stops and deadlines.

## Wrong guesses
- That the time to worry about was a dead host's. A host that stalls for half a second and comes back is worse, since its
  own backlog and everybody's retries then arrive at once.
- That a TCP timeout of 250 ms was a cheap way to notice a cut. It turned each stall into lost links and new handshakes.
