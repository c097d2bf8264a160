---
state: fixed
---
# A prepared `SELECT *` gave its columns in a new order under the old names

Found by an independent check.

## The cause
The proxy compared only their types.

## The fix
It compares names and type modifiers too.

## What it costs
Nothing.

## Tests
`a_prepared_statement_gets_no_columns_in_another_order`.
