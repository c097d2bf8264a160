---
state: fixed
---
# One transaction's role, tenant, seed or advisory lock reached the next on its connection

Found by an independent check.

## The cause
A Rust handler's connection was never reset. The proxy's was reset only at its next use, and kept its seed.

## The fix
Every connection that has run more than keyed statements is reset and seeded as it goes back to the pool. One with a statement that code has prepared is closed.

## What it costs
One round trip at the end of such a transaction of a Rust handler, and three small statements with each `BEGIN`.

## Tests
`no_handler_inherits_the_session_of_another`.
