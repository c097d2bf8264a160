---
state: fixed
---
# A handler's abort waits for the handler's own call

Found by an independent check.

**How it showed.** The locks stayed until the deadline.

**Cause.** A reply must follow the returns of its calls.

**Fix.** Both SDKs quit the transaction at once. A doomed owner does not wait for its calls either.

**Cost.** None.

**Test.** `a_hang_up_aborts_at_once_after_a_blank_line_and_in_a_handlers_own_call`.
