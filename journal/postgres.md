# PostgreSQL as a participant

Reads now take locks, and no longer wait for every promise: see [the mix](bugs/postgres-reads-show-a-mix.md) and [the doubt](bugs/postgres-doubt-stops-the-service.md).
A commit is now [remembered for longer](bugs/postgres-failover-loses-a-commit.md), and a blocker [need not stand still](bugs/postgres-holder-at-work.md). A vote
[may now wait](bugs/cycle-through-a-deferred-constraint.md).

Nobody rewrites billing to try a transaction manager. `PREPARE TRANSACTION` does the easy half. The rest is that PostgreSQL is
another process: it crashes by itself, its reads take no locks, and its waits can only be looked at.

## Who remembers the outcome
| way | verdict |
| --- | --- |
| Put the transaction's id in the gid, and ask its birth group after a crash | Wrong. The daemon heard the outcome, so it agrees that the birth host may forget it. If PostgreSQL is down for longer than that, "forgotten" leaves only a guess |
| Have the daemon wait for the server to acknowledge each end | A new message for every server, and one dead database would keep the whole fleet from forgetting |
| **Write the gid to the service's own log with the vote** | Chosen. It rides the host's force, the log marks it if it aborts, and the tail waits for `COMMIT PREPARED` |

The last needed nothing new in the daemon. A test keeps PostgreSQL down until the outcome is forgotten, and wipes the host's disk too.

The usual recovery kills the old backends, waits, and then reads `pg_prepared_xacts` once. But a paused predecessor can connect
and prepare at any later time. So the sweep never stops, and its safety owes nothing to timing: a gid is reserved before `PREPARE` is
sent and never recurs, and carries the number of its run, so a run that wakes after it was replaced leaves its successor's alone.
Old backends are still killed, only to free their locks.

## A read after an acknowledgement
The owner is told before `COMMIT PREPARED` runs, and a `SELECT` reads past a prepared row. Telling the owner later would make the
5 s promise depend on PostgreSQL being up. Asking the birth host about each prepared transaction does not help, as "undecided" may
also mean that it could not be reached. Making users write `FOR SHARE` misses inserted rows. That leaves waiting until all that was
voted for before the read has been finished.

We expected that to be dear, and tried waiting only before a call's first statement (`6689c6e`). Each transaction updates three rows of its
own in each of two databases. Three alternating runs of 2 s on a quiet machine, in the test profile, with owners and both services on one thread:

| a statement waits | 1 owner, p50 | 16 owners, a second | their p99 |
| --- | --- | --- | --- |
| never (wrong) | 4.4 to 4.6 ms | 1,659 to 1,733 | 13.8 to 14.4 ms |
| if it is a call's first | 4.7 to 4.8 ms | 1,488 to 1,576 | 13.6 to 14.3 ms |
| **always** | 4.6 to 5.0 ms | 1,432 to 1,520 | 15.9 to 17.3 ms |

Always waiting costs 13% here. On a machine with a load average of 79 it cost a third (297 to 350 a second, against 474 to 509), and it
will cost more the longer a commit takes. Once a call wins back less than half. And it is wrong for a handler that learns of a commit from a
nested call and then reads, so it lost.

The real price shows under faults: **one transaction in doubt stops the whole service.** Waiting only for those that wrote to the
tables that a statement reads would mend much of that. But those tables are known only after it has run, so it would need a savepoint
and a look at `pg_locks` each time. That is not built.

## Waits that can only be looked at
A confirmation needs a wait that was seen before and after, and cannot have ended between. `pg_blocking_pids` gives just pids.

- A wait is named by its transaction, the count of its statements, its lock and `waitstart`. A backend is named by pid and start time.
- The blockers are read between two readings of those, and believed only where both agree.
- A blocker keeps its name only while it stands still. One that is running could let go of a lock and take it again, so it counts only if
  the wait is for its transaction id.
- Pid 0, a prepared transaction, looked like the hard case and is none. It waits for nothing, so it is in no cycle. For that to be
  true, a vote may not wait for long either: hence the 50 ms for deferred constraints.
- The SDK answered a confirmation from its own notes. It now lets the server look afresh first.

A request to cancel may arrive before its statement or after it, and then hits the next. So a victim's backend is terminated, for the
price of a new connection.

A vote against could say only "vetoed", which nobody retries, although PostgreSQL may crash or find a serialization failure just then.
So a server may now `Quit` with a reason, and there is a new one, `conflict`. It is not `overload`, which makes a host wary.

## Figures
`cargo test -p amalgam-cli --test postgres -- --nocapture --test-threads 1` prints them. Three runs on a quiet machine:

| | measured | aim |
| --- | --- | --- |
| a cycle across two instances is broken, median of 41 | 25 to 26 ms; the slowest 30 ms | 250 ms |
| prepared rows are free after the birth host is killed for good | 7 to 8 ms | 1 s |
| the same, if it falls silent | 251 to 252 ms | 1 s |

On two cores of a busy machine, as an ordinary user, they were 27, 29 and 280 ms.

`amalgam orders` confirmed 3,582 orders in its 20 s. Two runs of 70 s with `--customers 32` (seeds 2 and 3, load average 80) had 156 kills and
only 6,857 confirmed orders, on 28 rows that are locked in either order. The books balanced in all of them.

## Can the tests fail?
Eight bugs were put in by hand: no wait before a read, no fresh look, a pool reported as a lock, aborted records or those in doubt taken for
committed, a sweep of live entries or of strangers', and a tail that passes unfinished records. The last got through, because no checkpoint
fell between a vote and its end. The test now waits for one, and catches it. No test aims at the narrowest races, such as a wait that changes
between the three readings of one look. Those rest on the argument above.
