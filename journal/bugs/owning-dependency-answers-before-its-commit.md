---
state: open
kind: wrong answer
note: >
  Declare it with `Depends(transaction, scope="function")`.
---
# A FastAPI dependency that owns a transaction sends 200 before its commit, unless it has the right scope

Found by an independent check. A store died after the endpoint's call. The web client had its 200, and the order was not there.

**Cause.** The manual had a dependency yield a transaction, without `scope="function"`. FastAPI then ends the dependency after the response.

**What is done.** The manual's form has that scope. The package cannot enforce it: an owner has no middleware of ours, and a `def` dependency runs in a thread that knows nothing of its request.

**Tests.** `test_no_success_is_sent_before_the_commit` takes the scope from the manual. `test_no_success_is_sent_before_the_commit_without_that_scope` is expected to fail.
