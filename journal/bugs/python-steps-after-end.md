---
state: fixed
id: W11
---
# A Python request ran on after its abort, and left a trace

W11.
Found by the independent reviews of `7223469`.

## How it showed
A server counted in place and undid that in `end`. After a timeout during an HTTP request the count was 3, not 0. The tasks of a `TaskGroup` in an ordinary handler did the same.

## The cause
A cancellation needs some turns of the event loop to get from a handler to the tasks that it waits for. `end` ran, and the locks went, in the first.

## The fix
After an abort, `end` and the release of the locks wait until the cancelled handlers have unwound, and the middleware's handler waits for its application. A store gives one that ignores its cancellation half a second, and [any other server waits for it](python-slow-handler-outlives-end.md).
A Rust handler is dropped before `end` with all that it awaits.

## What it costs
The locks of a transaction that aborts during a call go a few turns later, and later still if its handler will not stop.

## Tests
`test_a_request_takes_no_step_after_its_abort`, which is the first reproducer, and `test_the_tasks_of_a_handler_take_no_step_after_its_end`.

## An independent check
Both tests fail with the fix taken out. By reading, a thread, a task that no handler awaits, or a handler that resists for over half a second could still change a server's own state after `end`, though not a store's. The last has since been fixed.
