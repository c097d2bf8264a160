---
state: fixed
---
# A daemon that waited for room on its disk held up its machine's boot

Found by reading, and then played in a test.

## How it showed
It never told systemd that it was ready, and its unit has no time limit.

## The cause
The wait set only the status.

## The fix
It says that it is ready too. The metrics are still served only once it has started.

## Tests
`the_service_manager_does_not_wait_for_a_daemon_that_waits_for_room`.
