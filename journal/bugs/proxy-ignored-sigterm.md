---
state: fixed
---
# `amalgam postgres` ignored SIGTERM


## How it showed
After `kill` the proxy went on serving, and its replacement found the address in use.

## The cause
The proxy shares the daemon's logging. That blocks SIGTERM before it starts its thread, so that the daemon can read the signal from a descriptor. The proxy never read it.

## The fix
The proxy's main thread unblocks the signal, which then ends the process. Its transactions are recovered as after a crash.

## Tests
`sigterm_ends_the_proxy`.
