---
state: fixed
---
# A call that appends to a key between its read and its `put` can overwrite a parallel call's update

Found by an independent check.

**Cause.** The store kept only the last change of each key, and ignored the call's own.

**Fix.** [Parallel calls are serializable](../parallel-calls.md). For nested ones, the store also keeps the last change by another call.

**Tests.** `asking_for_a_size_does_not_count_as_reading_the_value_again`, `calls_that_are_not_vetoed_see_and_leave_what_some_serial_order_would`.
