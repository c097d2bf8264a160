---
state: fixed
---
# After an error from `accept`, waiting connections were not served until another came

Found by reading, and then played in a test.

## How it showed
With no file descriptor to spare for a moment, a connection stayed in the queue.

## The cause
The poller reports only changes.

## The fix
Both listeners try again after 2 ms.

## Tests
`a_connection_that_could_not_be_accepted_is_reported_again`.
