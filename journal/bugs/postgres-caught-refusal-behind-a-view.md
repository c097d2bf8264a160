---
state: fixed
---
# Outside a join, a function still swallowed the refusal of a write that a view made for it

Found by an independent check.

## How it showed
A function read a view within `EXCEPTION WHEN OTHERS`, and the view called a function that inserts. The statement and its commit succeeded, and there was no row.

## The cause
[The first fix](postgres-caught-refusal-drops-a-write.md) found views and policies by the statement's locks. The error that was caught had freed those.

## The fix
If the code can catch an error, its views and policies are also followed by name.

## What it costs
Two or more lookups in the catalog, for such code outside a join.

## Tests
`a_function_cannot_swallow_the_refusal_of_its_write_outside_a_join`.
