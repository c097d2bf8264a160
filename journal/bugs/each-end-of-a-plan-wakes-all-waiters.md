---
state: fixed
---
# Each end of a plan costs a store work for all its waiters

Found by an independent reading of the code.

**How it showed.** Each plan's end woke everybody who waited for any early write. A withdrawal walked all traces of its keys, the end of any transaction walked all grants that had not been polled, and at the root each early reader's decision walked all the others. So a burst was quadratic.

**Cause.** None of those lists had an index.

**Fix.** Traces and their waiters are kept by key and by turn, and a waiter wakes only when its conflict is over. Grants are taken out by their ids. The root drops a reader once it has seen it decided.

**Test.** `the_end_of_a_plan_wakes_only_those_whom_it_has_kept_waiting`.
