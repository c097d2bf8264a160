---
state: open
kind: hang
---
# A deadlock through a PostgreSQL row's second sharer can be missed if the writer names no key, and shares that row too

Left by [the fix for the other cases](postgres-sharer-of-an-unknown-row.md). The cycle lasts until a deadline.

## The cause
Such a writer has no lock that names its row. The row is one of those that it shares with the first sharer. A second sharer that has only some of them may or may not be in the way. And if the first sharer has written, the wait may be for a key that it has inserted.

## Why it is open
To make the writer wait for every sharer of any such row was built, and broke the cycle. But it made a victim of a sharer that had only the other row, which `but_a_sharer_that_is_not_in_the_way_makes_no_victim` forbids. The adapter sees the same in both histories. Left to try: find the rows that the statement's condition matches, on another connection.

## Tests
`a_cycle_through_a_second_sharer_is_broken_although_either_of_two_rows_may_be_meant` is expected to fail.
