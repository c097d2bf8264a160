---
state: fixed
---
# A deadlock went unseen while PostgreSQL had no free connection

New.
Found by an independent review.

## How it showed
PostgreSQL closed the adapter's idle connections, and then reached its limit. A cycle through a row and a store stood until a deadline.

## The cause
The detector looks at PostgreSQL's waits on a connection of the adapter's own, which was made only when a statement was already slow. A look that failed counted as one that found nothing.

## The fix
The janitor keeps that connection open. If there is none all the same, the look borrows the connection of a transaction that is between statements, inside a savepoint that it undoes (`lookout.rs`). A cycle that PostgreSQL cannot see has such a member.

To abort a slow statement whenever the adapter is blind would also end the hang, but would hit those who are in no cycle. The adapter's own notes of rows would cover only keyed statements.

## What it costs
One more connection is always open. A lender's next statement waits for the look. While every transaction here is running a statement, and no connection is free, nothing is seen until one of those ends.

## Tests
`a_cycle_is_broken_while_postgres_has_no_free_connection`.
