---
state: fixed
---
# A request that has joined over ASGI, or a store's handler, writes SQL that commits by itself

Found by an independent check of [the refusal of such writes](python-write-beside-a-transaction-commits-alone.md). A FastAPI endpoint wrote through SQLAlchemy within its `joined` block, and nothing refused it.

**Cause.** `Join` runs the application in a context that it copies before the handler begins, so the application was in no transaction's scope. And every handler was trusted to undo its own writes, although a store's and a stateless server's never hear of an abort.

**Fix.** `Join` gives that context the handler's scope. Only a server that has an `end` is trusted.

**Cost.** Such a handler must mark a write that is meant to stand alone.

**Tests.** `test_a_request_that_has_joined_over_asgi_is_refused` and `test_a_handler_is_refused_but_at_a_database_whose_writes_it_can_undo`.
