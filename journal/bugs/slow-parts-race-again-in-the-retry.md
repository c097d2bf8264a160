---
state: open
kind: delay
---
# Python tasks that race, and take over a second between their calls, are vetoed even under `transact`

Found by an independent check of [a fix](parallel-tasks-race-between-their-calls.md), which had caused it for parts that only look at a key and then change it by one sound call.

**Cause.** In the retry a part waits a second for its turn, and then goes on. Greenlets without gevent's monkey patches meet the same limit, since none runs while another waits.

**What was tried.** [Other parts now take turns](owner-and-child-are-vetoed-for-good.md). A longer wait was thought through: parts that wait for each other look the same, and would hold their locks until the deadline.

**Test.** `test_transact_commits_tasks_that_take_over_a_second_between_their_calls` is expected to fail.
