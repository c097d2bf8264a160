---
state: fixed
id: H10
---
# A cycle through the pool outlived all its victims

H10.
Found by the independent reviews of `7223469`.

## How it showed
A transaction held a key and waited for a connection, behind a hundred that each wanted a connection and then that key. Each victim's seat went to one of those, and the cycle stood for 9.5 s.

## The cause
The pool served in order of arrival, while the detector takes any victim among its holders to free the waiter.

## The fix
The SDK notes which waits for a pool the detector has asked about (`Waits::suspects`), and the pool serves those first.

## Tests
`a_cycle_through_a_pool_with_a_long_queue_is_broken_in_time`, the first reproducer.

## An independent check
Its test passed again, and reading the change found no way round it.
