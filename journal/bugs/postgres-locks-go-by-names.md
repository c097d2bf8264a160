---
state: fixed
---
# Two transactions missed each other's locks if their sessions printed a table's name differently

Found by an independent check.

## How it showed
One client had `quote_all_identifiers = on`. It and another each found no invoice, added one, and committed. Swapping the names of two schemas also showed one reader two tables under one name.

## The cause
The adapter's locks on absent keys, and its lists of tables, went by the printed name. PostgreSQL locks no table when its schema is renamed.

## The fix
All locks go by the catalog's id. A name that is logged or reported has one spelling. To rename a schema locks its tables.

## What it costs
Tables are now locked in the order of their ids. Renaming a schema waits for all who use its tables.

## Tests
`no_change_to_a_tables_family_or_name_passes_its_readers` and `random_statements_wait_for_each_other_or_commute`.
