---
state: fixed
---
# A reader that had waited long for a row was made to wait as a writer, and became the victim of a cycle that was none

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A transaction shared a row by a foreign key, and then waited over 250 ms to read it. When its writer had gone, it went on waiting for the row's other readers. If one of those waited for it, one was aborted for a deadlock.

## The cause
[A statement that is cancelled to name its row](postgres-sharer-without-a-key.md) was replaced by one that locks that row exclusively, whatever the first had asked for.

## The fix
The replacement was first made to take the weakest lock that conflicts with the holder's. Then the whole search was undone, so no statement is cancelled or replaced.

## Tests
`nor_does_a_reader_that_had_to_find_out_which_row_it_waits_for`.
