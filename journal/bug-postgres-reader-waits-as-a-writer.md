# A reader that had waited long for a row was made to wait as a writer, and became the victim of a cycle that was none

New. Fixed.

## How it showed
A transaction shared a row by a foreign key, and then waited over 250 ms to read it. When its writer had gone, it went on waiting for the row's other readers. If one of those waited for it, one was aborted for a deadlock.

## The cause
[A statement that is cancelled to name its row](bug-postgres-sharer-without-a-key.md) was replaced by one that locks that row exclusively, whatever the first had asked for.

## The fix
The replacement takes the weakest lock that conflicts with the holder's, which the first statement must have wanted at least. A lock in the row's list that is nobody's counts as the holder's.
If the holder has written the row, or is not in the list, there is no replacement. So no statement is cancelled twice for one holder any more.

The row's place is now also found in the Korean and Chinese forms of the error, where a cycle had stood until a deadline.

## Tests
`nor_does_a_reader_that_had_to_find_out_which_row_it_waits_for`, and `a_row_is_found_in_every_form_that_a_translation_gives_it`, whose forms are those of PostgreSQL 15's catalogs.
