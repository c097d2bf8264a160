---
state: fixed
id: H10
---
# A cycle through a row's sharer was not seen while its writer still waited for the table

H10.
Found while H10, which an independent review had reported, was being fixed and checked.

## How it showed
A writer in PostgreSQL waited for a table that somebody had scanned, and would next have waited for a sharer of its row, who waited for the writer. That cycle stood until the scanner had ended, or until a deadline.

## The cause
The adapter added [a row's sharers](postgres-second-sharer.md) only to a wait for that row. And it learnt the row only after parsing, which already waits for the table.

## The fix
A statement whose condition is a unique key alone counts as having asked for that row, so its sharers are added to the wait for the table. It can then only wait for them or fail. With any other condition, or `NOWAIT`, it may never
wait for the row, and nothing is added. Before parsing, the row is named from the parameters' own types. A wrong guess gives a name that no sharer has.

## Tests
`a_cycle_through_a_rows_sharer_is_broken_while_its_writer_waits_for_the_table` was the expected failure, and passes unchanged. `a_writer_that_may_not_want_the_row_makes_no_victim_there` and
`a_row_has_the_same_name_before_its_statement_is_parsed` guard the fix.

## An independent check
Its tests passed again. By reading, a writer that is sure of its row can pass that row's sharers only by failing, and nobody can drop or empty the table while they stay, so no false victim was found.
