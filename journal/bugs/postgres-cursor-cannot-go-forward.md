---
state: fixed
---
# asyncpg's `cursor.forward()` failed through the PostgreSQL proxy

Found by an independent check.

## The cause
It sends `MOVE FORWARD` with the name of a portal, and only the proxy knows that portal.

## The fix
The proxy skips those rows itself. That costs nothing.

## Tests
`python_asyncpg_commits_and_aborts_with_its_transaction_through_kills`.
