---
state: fixed
---
# A reader of a large object could see a mix and commit

Found by an independent check.

## The cause
They are kept in the catalog, which only a superuser may lock.

## The fix
The adapter gives all of them one lock of its own.

## What it costs
Their writers take turns.

## Tests
`a_read_that_only_seems_to_name_its_rows_is_locked`.
