---
state: fixed
---
# A FastAPI dependency that owns a transaction sends 200 before its commit, unless it has the right scope

Found by an independent check. A store died after the endpoint's call. The web client had its 200, and the order was not there.

**Cause.** Without `scope="function"`, FastAPI ends a dependency after the response. A plain ASGI middleware that owns a transaction did the same.

**Fix.** The package hooks into FastAPI and Starlette as they are imported. A status below 400 is held while a transaction is open that lies around the endpoint. After an abort it is dropped, and the application's handlers answer for the error. A transaction of a background task, or one that a stream begins, holds nothing.

To end the dependency before the response would have been simpler. But a stream or a background task may still use its transaction, and would then commit half.

**Cost.** Such a response also waits for its background tasks, which are part of the transaction. A stream is held up to 16 MiB, and a longer one aborts. Each request of such an application passes four more small functions, which was not timed. Two of the hooked names are private to FastAPI, and a release without them is left alone. Other web frameworks are not hooked.

**Tests.** `test_no_success_is_sent_before_the_commit_without_that_scope`, `test_a_response_waits_for_the_transaction_around_it`, and `test_a_response_waits_for_no_transaction_of_a_task_or_of_its_own_stream`.
