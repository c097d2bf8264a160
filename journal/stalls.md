# One stall, and a cluster that never recovered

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

## Haste
A transaction that calls a silent host keeps its locks elsewhere until that host counts as down, 350 ms later. On paper,
each hot lock so held stops 40 transactions a second, which hold 0.4 hot locks each. So the stuck set grows by a factor of
*e* every 60 ms, and in 350 ms takes every hot lock of a fleet of any size.

Less patience for everybody would abort transactions on every busy machine. So only one that others are waiting for gives up
early, after 50 ms of unanswered pings. We did not measure this step alone.

## Wrong guesses
- That the time to worry about was a dead host's. A host that stalls for half a second and comes back is worse, since its
  own backlog and everybody's retries then arrive at once.
- That a TCP timeout of 250 ms was a cheap way to notice a cut. It turned each stall into lost links and new handshakes.
