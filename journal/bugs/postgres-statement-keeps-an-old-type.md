---
state: fixed
---
# After a migration, a Rust handler's parameter kept its column's old type

Found by an independent check.

## How it showed
A column went from `timestamp` to `timestamptz`. An unkeyed statement then stored times that were off by the zone's offset.

## The cause
Only the proxy's copy of such a statement was parsed anew. PostgreSQL keeps a prepared statement's parameter types, and casts from them.

## The fix
Every statement that is not keyed is parsed anew.

## What it costs
One round trip for each such statement of a handler, and for each unlocked one.

## Tests
`a_parameter_has_the_type_that_its_column_has_now`.
