---
state: fixed
---
# After a promotion, the PostgreSQL adapter goes back to the former primary when that restarts, and confirms commits there.

Found by an independent check.

**Kind:** loses data. It takes ordinary faults, and a former primary that starts by itself when its machine is back.

**Promise:** the service never goes back to a former primary (`docs/postgres.md` words that as "to its connections to a former primary"), and a confirmed commit is never lost.

**Steps:** `amalgam postgres` has `host=A,B target_session_attrs=read-write`. B is an asynchronous standby that has every commit. A crashes, B is promoted, and the service serves a read from B. A starts again. The next transaction that needs a new connection gets one to A, which ends all connections to B. Its sale is confirmed. The store then has 2 sales, and the true primary 1. The service stays on A, so the usual next step, rebuilding A from B, destroys PostgreSQL's half of every commit since.

**Repeats:** 3 of 3, on PostgreSQL 15 and 18. **Control:** if A stays down, B has both sales.

**Cause:** `Tenure::note` (`crates/postgres/src/connection.rs`) takes whichever server was reached last for the current one, and `history::verify` accepts A because no commit has been made on B yet. Nothing compares timelines, although B's is higher. By reading, if B has had a commit, the connection to A is refused, but only after it has ended B's tenure, and `dial::first_fit` never goes on to B. So the service is then down while A runs. Keeping the highest timeline in the service's log, and passing over a server with a lower one in `open`, would mend both.

**Fix:** The service forces a server's timeline to its log once that server has passed its checks, and before it serves there. It passes over any server on an earlier one. A promoted standby that lacks a commit is not logged, so its primary can still come back. It costs a force at each start and promotion, and a return to a former primary needs `--moved`.

**Test:** `a_former_primary_that_starts_again_gets_no_commit_and_stops_none`.
