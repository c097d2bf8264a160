---
state: fixed
---
# Through the PostgreSQL proxy, a cursor `WITH HOLD` ended with its transaction, so Django's `iterator()` failed

Found by an independent check.

## The cause
PostgreSQL keeps such a cursor's rows in the session, which goes to another client.

## The fix
The proxy fetches the rest at the commit, and keeps it. It answers `FETCH` forwards, as text, and `CLOSE`. Anything else is refused.

## What it costs
Those rows are in memory, up to 256 MiB for each cursor.

## Tests
`a_cursor_with_hold_outlives_its_commit`, and psycopg's own in the drivers' tests. Django itself was not run.
