# A cycle through a foreign key's share of a row is not seen behind a stronger lock, if the writer shares that row too

New. Open.

## How it showed
A transaction that shares a row of PostgreSQL asks for it `FOR UPDATE`, or changes its key, and waits for a reader or a writer of that row. A cycle through a third, who has the row only by a foreign key, stands until that one has ended, or until a deadline.

## The cause
A waiter that shares its row has no lock that shows which mode it wants, and [the error that names the row](bug-postgres-sharer-without-a-key.md) does not say either, but for a `DELETE` in English.
All that is known is that it conflicts with the holder in hand. A plain `UPDATE` does so too, and is not kept waiting by a foreign key.

## The fix
To assume a stronger mode was how the adapter first did it, and [made false victims](bug-postgres-reader-waits-as-a-writer.md). Left to try is to take the mode from the text of a keyed statement, which would leave scans and functions.

## Tests
`a_cycle_through_a_foreign_key_behind_a_reader_is_broken` is expected to fail.
