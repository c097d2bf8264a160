---
state: fixed
---
# The gateway tells a handler that has replied of an abort that never happened

Found by an independent check.

**How it showed.** The response to `reply` was lost, the handler aborted and got 409, and the transaction committed.

**Cause.** Every closed handle of a handler gave `failure`.

**Fix.** It is `refused`, unless an abort is remembered.

**Cost.** None.

**Test.** `a_handler_that_has_replied_is_not_told_of_an_abort`.
