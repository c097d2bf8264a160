---
state: fixed
---
# A request commits twice if its response is lost or given up after the head

Found by an independent check.

**How it showed.** The client sent it again in the same transaction. In Rust a commit could also overtake a failed body.

**Cause.** The request counted as answered at its head.

**Fix.** Both SDKs receive a handler's whole response first. The handler's end held all of it already.

**Cost.** The response is in the caller's memory. `Carry` needs bodies of `Bytes`.

**Test.** `a_body_that_breaks_off_after_the_client_has_returned_aborts`, `a_body_that_is_lost_aborts_even_if_the_error_is_swallowed`, `a_body_that_is_given_up_aborts_and_does_not_hide_the_works_own_error`.
