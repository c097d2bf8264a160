---
state: fixed
---
# Each end of a plan costs a store work for all its waiters

Found by an independent reading of the code.

**How it showed.** Each plan's end woke everybody who waited for any early write. A withdrawal walked all traces of its keys, the end of any transaction walked all grants that had not been polled, and at the root each early reader's decision walked all the others. Beside any scan, all waiting writes were visited every 2 ms, however long that took. So a burst was quadratic.

**Cause.** None of those lists had an index.

**Fix.** Traces and their waiters are kept by key and by turn, and a waiter wakes only when its conflict is over. Grants are taken out by their ids. The root drops a reader once it has seen it decided. The pause between visits grows with the number of waiters.

**Test.** `the_end_of_a_plan_wakes_only_those_whom_it_has_kept_waiting`, `thousands_of_writes_that_wait_beside_one_scan_are_not_all_visited_at_each_change`.
