---
state: fixed
---
# A reader that passed a convoy made its lock count as busy

Found by the simulator's `Reasons` judge, in seed 205.

## How it showed
Writers queued behind one reader, who never let go. A newcomer that could not yield was still aborted as `overload`.

## The cause
A reader that blocks others passes the head of the queue, and was granted at once beside the holder. The table counted that as a hand-over to a waiter, which is what tells a busy lock from a convoy.

## The fix
A grant that is made as the request arrives is not counted.

## Tests
`a_reader_that_passes_a_convoy_does_not_make_the_lock_busy`.
