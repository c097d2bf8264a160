---
state: fixed
---
# What a function named `convert` read was not locked

Found by an independent check.

## The cause
The parser has forms of its own for such names, and they were not noted as calls.

## The fix
Each of its keywords before a bracket is looked up as a function.

## What it costs
Nothing to speak of.

## Tests
`a_read_that_only_seems_to_name_its_rows_is_locked`.
