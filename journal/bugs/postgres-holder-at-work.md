---
state: fixed
id: H10
---
# A cycle through a holder that kept running statements was not broken in time

H10.
Found by the independent reviews of `7223469`.

## How it showed
One member had two calls out, of which one waited and the other ran SQL. The cycle stood until that call was done, or until a deadline.

## The cause
A blocker counted only while it stood still, in case it let go of the lock and took it again between two looks.

## The fix
That rule is gone. The waiter's wait must still have the same start at both looks, and a blocker that had let go would have had to queue behind it.

## Tests
`a_cycle_through_a_holder_that_is_at_work_is_broken`, the first reproducer.

## An independent check
Its test passed again, and reading the change found no way round it.
