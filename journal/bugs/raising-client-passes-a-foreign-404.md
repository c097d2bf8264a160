---
state: fixed
---
# If a Python HTTP client raises for its status, a cache's 404 passes for the handler's answer

Found by an independent check.

**Cause.** An exception without a receipt counted as a request that got nowhere.

**Fix.** The response in an exception is judged like any other.

**Test.** `test_a_foreign_answer_is_vetoed_even_if_the_client_raises_for_it`.
