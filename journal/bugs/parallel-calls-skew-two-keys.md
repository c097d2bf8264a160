---
state: fixed
---
# Parallel calls of one transaction can each read a key that the other then writes, and both commit

Found by an independent check.

**Cause.** The store checked only a write to a key that the same call had read, and a server's own lock table checked nothing.

**Fix.** Conflicting calls take turns, and a cycle in their order is a veto. [The design](../parallel-calls.md) has the options and the cost.

**Tests.** `calls_that_fit_no_serial_order_are_vetoed`, `calls_that_are_not_vetoed_see_and_leave_what_some_serial_order_would`, `parallel_calls_take_turns_at_a_lock_and_one_that_comes_back_by_a_token_passes`, Python's `test_parallel_calls.py`, and the conformance case `parallel_calls_are_serializable`.
