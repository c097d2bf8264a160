---
state: fixed
---
# A statement that waited for an absent key or a connection never returned after a restart of the daemon

Found by an independent check.

## The cause
Nobody ended the parts of the old run.

## The fix
They all fail when the service loses its daemon.

## What it costs
Nothing.

## Tests
`a_restart_of_the_daemon_ends_every_wait_and_frees_every_row`.
