---
state: fixed
---
# Expired idempotency keys keep a store full

Found by an independent check.

**How it showed.** New requests aborted as `overload` for ever.

**Cause.** Their deletes shared a record with the new result.

**Fix.** After `overload`, the owner deletes expired results in small transactions.

**Cost.** None while there is room.

**Test.** `a_store_that_is_full_of_expired_results_takes_a_new_one`.
