---
state: fixed
---
# Python tasks that race, and take over a second between their calls, are vetoed even under `transact`

Found by an independent check of [a fix](parallel-tasks-race-between-their-calls.md), which had caused it for parts that only look at a key and then change it by one sound call.

**Cause.** In the retry a part waits a second for its turn, and then goes on. Greenlets without gevent's monkey patches meet the same limit, since none runs while another waits.

**Fix.** Tasks no longer take turns, and nothing depends on their speed. [Two that share a key which one changes](../flows.md) are vetoed at the first try, and told the way out. Parallel handlers are still retried one by one, now with no limit on a turn.

**Tests.** `test_transact_makes_calls_whose_handlers_share_a_key_one_by_one`, whose first handler takes over a second, and `test_an_owners_parallel_tasks_lose_no_update_and_are_named_in_the_veto`.
