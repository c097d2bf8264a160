---
state: fixed
---
# With early locks, a veto behind a slow plan is reported as a failure of its host

Found by an independent check.

**How it showed.** A plan was vetoed for the write of one whose idempotency key took 2 s to save. Its owner heard `failure`, although nothing had failed.

**Cause.** A held veto was given up after 1 s, on the guess that the plans ahead wait only for the log.

**Fix.** It waits for as long as those plans may, which is 3 s, and is then a `conflict`. Only a host that is not open says `failure`.

**Test.** `a_veto_behind_a_slow_plan_is_told_as_a_veto_or_as_a_conflict_and_in_time`.
