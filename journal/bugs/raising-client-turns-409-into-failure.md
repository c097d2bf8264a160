---
state: fixed
---
# A Python client that raises for a 4xx makes `transact` retry

Found by an independent check.

**How it showed.** The handler ran 17 times.

**Cause.** The receipt was sought only in a returned value.

**Fix.** It is also sought in an exception's response, if that has an error status.

**Cost.** None.

**Test.** `a_client_that_raises_for_a_rejection_lets_the_transaction_go_on`.
