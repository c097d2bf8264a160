---
state: fixed
---
# Owners that have heard of an abort keep their places at the gateway

Found by an independent check.

**How it showed.** After 3,072 aborts, nothing could begin.

**Cause.** The transaction was kept until the idle timer ended.

**Fix.** The handle closes at the abort.

**Cost.** None.

**Test.** `an_owner_that_has_heard_of_its_abort_keeps_no_place`.
