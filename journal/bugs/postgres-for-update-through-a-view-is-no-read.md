---
state: fixed
---
# Overlapping calls lost an update of a PostgreSQL row that a write had read `FOR UPDATE` through a view

Found by an independent check.

## The cause
Such a table has only the lock that the check of a foreign key takes, and the statement does not name it. So it was taken for only checked, and not read. The same held for a table that inherits.

## The fix
No table counts as only checked if any code in the statement's reach may have a locking clause.

## What it costs
Such a statement's foreign keys count as reads, so a parallel call can be vetoed for them.

## Tests
`a_write_that_locks_a_row_which_it_does_not_name_has_read_it`.
