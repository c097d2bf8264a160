---
state: fixed
---
# A timeout inside a Python request's body is taken for the deadline

Found by an independent check.

**How it showed.** `transact` retried, and sent the spent stream as an empty body.

**Cause.** Every `TimeoutError` was turned into `Timeout`.

**Fix.** Only that of the transaction's own timer is.

**Cost.** None.

**Test.** `a_timeout_of_a_requests_own_body_is_not_the_deadline`.
