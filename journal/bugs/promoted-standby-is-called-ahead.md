---
state: fixed
---
# The PostgreSQL adapter refuses a promoted synchronous standby as "ahead of its log", and leaves a confirmed commit prepared there.

Found by an independent check.

**Kind:** hang or crash. It takes ordinary faults, and the recommended synchronous standby.

**Promise:** "After a crash you need do nothing": every second, the service finishes its prepared transactions as its log says. It refuses only a database that lacks a commit, or is really ahead (`docs/postgres.md`).

**Steps:** `amalgam postgres` has `host=A,B`. The link from A to its standby B is cut between a sale's `PREPARE` and its `COMMIT PREPARED`. The owner hears "committed". The service restarts. Then A is stopped, and B is promoted. B has every commit, the last one as prepared. After 20 s the service still serves nothing, and that sale is still prepared. It logs "the database is ahead of this service's log", and advises a restore of the database or `amalgam retire`. Neither is needed, and the first would lose data.

**Repeats:** 2 of 2, on PostgreSQL 15 and 18. **Control:** without the restart, the service commits the sale on B, and serves.

**Cause:** the new run ends the session that waits for the standby, so commit X shows on A alone. `janitor::settle` then forgets the earlier commit P as `Superseded`. On B, X is only prepared, so P has the highest floor, and `History::unlogged` finds that no promise names it. That passes only if P is of this run. By reading, another restart mends it only until the log has been checkpointed past P, and an asynchronous standby that lacks just the last `COMMIT PREPARED` does the same. The floors of prepared commits that the log knows should count, or those should be committed before `check_log`.

**Fix:** Rows that are older than a commit which is only prepared there are not judged until that has been finished. Nothing is served before then.

**Test:** `a_standby_that_has_only_prepared_the_last_commit_is_not_taken_to_be_ahead`.
