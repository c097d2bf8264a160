---
state: fixed
---
# A stalled client that had changed `application_name` kept its rows after a restart of the daemon

Found by an independent check.

## The cause
The next run finds the last one's sessions by that name.

## The fix
The name is put back after the statement, and a run closes its connections as it ends.

## What it costs
Two small statements in a request that is sent anyway.

## Tests
`a_restart_of_the_daemon_ends_every_wait_and_frees_every_row`.
