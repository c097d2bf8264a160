---
state: fixed
---
# A blocking `tx.request` outlasts its deadline

Found by an independent check.

**How it showed.** With a paused service, the owner had heard nothing after 15 s.

**Cause.** The client ran in the owner's thread.

**Fix.** It runs in another. `carry` does not, since its `send` may use a thread's own database connection.

**Cost.** A thread for each request.

**Test.** `a_blocking_request_ends_at_its_deadline`.
