---
state: fixed
---
# Two tasks within one handler lose an update, even with `get_for_update`

Found by an independent check.

**Cause.** The lock is the transaction's, and a store kept only calls apart. Both tasks were one call, so each read the old value and wrote its own. A server's own locks and PostgreSQL's `Sql` had the same hole.

**Fix.** Each operation carries [the flow](../flows.md) that has created it, and the second flow to use the key is vetoed.

**Tests.** `test_two_tasks_of_one_handler_lose_no_update`, `test_a_servers_own_locks_keep_the_flows_of_its_callers_and_handlers_apart`, `two_futures_of_one_handler_lose_no_update` and `two_flows_of_one_handler_lose_no_update_of_a_row`.
