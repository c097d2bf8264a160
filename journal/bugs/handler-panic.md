---
state: fixed
id: H20
---
# One panic in a Rust handler ended its whole server

H20.
Found by the independent reviews of `7223469`.

## How it showed
A volatile store lost its data while its process and its daemon lived, and the caller heard `failure`, which is retried.

## The cause
All handlers share the task of `serve`.

## The fix
A panic in a handler or a voter is caught, and vetoes its own transaction. A program that is built to abort on a panic still does.

## Tests
`a_handler_that_panics_vetoes_and_costs_a_volatile_store_nothing`, after the first reproducer.

## An independent check
The first reproducer was run again, and passes.
