---
state: fixed
---
# A FastAPI dependency that follows the manual sends 200 before its commit

Found by an independent check. A store died after the endpoint's call. The web client had its 200, and the order was not there.

**Cause.** The manual had a dependency yield a transaction, without `scope="function"`. FastAPI then ends the dependency after the response.

**Fix.** The manual's form has that scope. The package cannot enforce it: an owner has no middleware of ours, and a `def` dependency runs in a thread that knows nothing of its request.

**Test.** `test_no_success_is_sent_before_the_commit`, which takes the scope from the manual.
