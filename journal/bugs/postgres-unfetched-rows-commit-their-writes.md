---
state: fixed
---
# The proxy committed the writes of rows that a client had never fetched

Found by an independent check.

## How it showed
asyncpg's `fetchval` asked for one row of a query whose function takes a job. PostgreSQL takes one job, and the proxy took all nine.

## The cause
The proxy ran every query to its end, since it may have to undo the query and run it again.

## The fix
A limit on the unnamed portal that is followed by `Sync` is passed on to PostgreSQL. That is how drivers ask for only the first rows. Any other query still runs to its end, and if its functions have written, the commit is refused unless the client has fetched all rows. To keep such a portal open in PostgreSQL would veto each fetch that reaches a new table.

## What it costs
A client cannot go on with such an unnamed portal after the `Sync`.

## Tests
`no_write_is_committed_for_a_row_that_was_never_fetched`.
