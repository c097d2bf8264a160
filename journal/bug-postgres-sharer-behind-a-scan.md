# A cycle through a row's sharer is not seen while its writer still waits for the table

H10. Open.

## How it showed
A writer in PostgreSQL waits for a table that somebody has scanned, and will next wait for a sharer of its row, who waits for the writer. That cycle stands until the scanner has ended, or until a deadline.

One run of the audit's `postgres_scans_and_absent_rows` on a busy machine broke `cycles_are_broken`, and its history fits this.

## The cause
The adapter adds [a row's sharers](bug-postgres-second-sharer.md) only to a wait for that row.

## The fix
None was built. The sharers could be added to the wait for the table, if the statement's condition is the key alone: with any other it may never want the row, and the victim would be a false one.
The row must then be known before the statement is parsed, since parsing already waits for the table.

## Tests
`a_cycle_through_a_rows_sharer_is_broken_while_its_writer_waits_for_the_table` is expected to fail.
