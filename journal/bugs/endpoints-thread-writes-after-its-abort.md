---
state: fixed
---
# A Python HTTP endpoint's work in `asyncio.to_thread` outlives its abort, and overwrites a later commit

Found by an independent check.

**Cause.** `Join` runs the application in the request's context, which did not name the handler.

**Fix.** It does now, at no cost.

**Test.** `test_an_endpoints_thread_does_not_outlive_its_abort`.
