---
state: fixed
id: W7
---
# A statement began after its abort, and made a false victim

W7.
Found by the independent reviews of `7223469`.

## How it showed
A statement in a task of the handler's own waited for the pool while its transaction aborted. It then ran, took rows unseen by the detector, and the only live transaction was aborted as a deadlock.

## The cause
Whether the part had ended was checked only before the wait for a seat.

## The fix
A part's end stops whatever it is doing, and its backend is ended if it was busy.

## Tests
`a_statement_that_waited_for_the_pool_does_not_run_after_its_abort`, the first reproducer.

## An independent check
Its test passed again, and reading the change found no way round it.
