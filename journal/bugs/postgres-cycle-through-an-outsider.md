# A deadlock through a session that bypasses the PostgreSQL adapter lasts until a deadline

Found by an independent check. Open.

## The cause
The adapter reports only waits for its own transactions.

## Why it is open
To follow such a session's waits, it must show that they stood for the whole time, or it would make false victims. That was not tried.

## Tests
`a_cycle_through_a_session_that_bypasses_the_adapter_is_broken` is expected to fail.
