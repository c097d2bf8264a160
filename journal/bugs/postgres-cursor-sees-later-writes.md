---
state: fixed
---
# A driver's cursor showed writes that came after it was opened

Found by an independent check.

## The cause
PostgreSQL takes a query's snapshot at `Bind`. The proxy ran it at its first `Execute`.

## The fix
Before any other statement, the proxy runs the queries that are bound. It does so read-only, unless they lock rows, since their client may never execute them.

## What it costs
Such a query is refused if it writes.

## Tests
`a_portal_shows_the_rows_as_they_were_when_it_was_bound`.
