---
state: fixed
---
# A Python handler that was slow to stop left a trace of its aborted transaction

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A server counted in place and undid that in `end`. Its handler took a second to finish its work after it was cancelled, and the count stayed at 1.

## The cause
[`end` waited for cancelled handlers](python-steps-after-end.md) for half a second at most, and the locks went with it.

## The fix
A server with its own state waits until they have stopped, and logs a warning after half a second. A store and a stateless server keep the limit, since a late handler can change nothing there.
Python cannot stop a thread, or tell which tasks touch the state. A handler that starts one must wait for it, and that is now enough.

## What it costs
In a server with its own state, a handler that never stops keeps its transaction's locks there until the server is restarted.

## Tests
`test_nor_does_a_handler_that_is_slow_to_stop`.

## An independent check
The test passes, and fails once the second wait is taken out. By reading, the locks go only after that wait, and a lost connection starts from a new server.
