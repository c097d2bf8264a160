---
state: fixed
---
# If middleware outside `Join` cancels a request, its `def` endpoint outlives the abort, and overwrites a later commit

Found by an independent check.

**Cause.** `Join` saw a thread of anyio's only while the application's task awaited it, and a cancellation ended that wait.

**Fix.** Each job that a handler gives to anyio's threads is noted as [its other threads](task-writes-after-its-abort.md) are, and `end` waits for it. That wraps one private function of anyio.

**Test.** `test_an_endpoints_thread_does_not_outlive_its_abort`.
