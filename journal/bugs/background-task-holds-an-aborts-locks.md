---
state: fixed
---
# A FastAPI background task keeps its aborted transaction's locks for as long as it runs

Found by an independent check.

**Cause.** [A fix](cancelled-def-endpoint-writes-after-its-abort.md) counted its thread as the handler's.

**Fix.** A job that a framework starts after the call is outside the transaction, as the manual says, and is not awaited.

**Test.** `test_an_abort_does_not_wait_for_an_endpoints_background_work`.
