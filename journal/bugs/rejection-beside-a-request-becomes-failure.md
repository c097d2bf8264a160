---
state: fixed
---
# An error that cancels a parallel HTTP request is reported as `failure`, and retried

Found by an independent check.

**How it showed.** Under `try_join!`, one request got 409, and `transact` ran until its patience ended.

**Cause.** The recall of the other request aborted the transaction before the error's grounds were confirmed.

**Fix.** Under `transact`, such a recall waits for the next call or the commit. A handler's does not.

**Cost.** The token can be redeemed until then, which aborts the transaction.

**Test.** `a_body_that_is_given_up_aborts_and_does_not_hide_the_works_own_error`, `an_error_that_cancels_a_parallel_request_is_not_retried`.
