---
state: fixed
---
# `NOWAIT` and the timeouts did not end a wait for an absent key, a connection or an earlier outcome

Found by an independent check.

## The cause
PostgreSQL does not see those waits.

## The fix
The adapter applies them. Before a transaction has a connection, it knows only the timeouts that a client of the proxy has set.

## What it costs
One round trip as such a wait begins.

## Tests
`a_wait_for_an_absent_key_obeys_nowait_and_the_timeouts`.
