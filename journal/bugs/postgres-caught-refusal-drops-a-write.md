---
state: fixed
---
# Outside a join, a function that caught all errors swallowed the refusal of its write

It was a known limit, and an independent check showed it.

## How it showed
The statement and its commit succeeded, and the row was not there.

## The cause
The refusal is PostgreSQL's error for a read-only transaction, which leaves no lock and no count.

## The fix
There, the proxy refuses a statement whose code can both catch an error and write, and any whose code it cannot read. To try the statement without read-only mode would tell exactly, but could not undo a `setval`.

## What it costs
Outside a join, such a function is refused even on a path that writes nothing.

## Tests
`a_function_cannot_swallow_the_refusal_of_its_write_outside_a_join`.
