---
state: fixed
---
# A client replaces the saved result of another's idempotency key

Found by an independent check.

**How it showed.** It saved a result that expired at once, and the repeated order ran twice.

**Cause.** `KeepResult` overwrote whatever was there.

**Fix.** It is rejected while the key has a result.

**Cost.** None.

**Test.** `a_result_that_has_not_expired_cannot_be_replaced`.
