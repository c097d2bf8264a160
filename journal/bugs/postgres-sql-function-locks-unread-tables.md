---
state: fixed
---
# A function with a `BEGIN ATOMIC` body made every scan lock its tables

Found by an independent check.

## The cause
The adapter printed all such bodies, which locks their tables, and took that for a read.

## The fix
It prints only those that name a setting for workers, or run a query from a string.

## What it costs
Nothing.

## Tests
`a_function_that_nobody_calls_locks_no_table`.
