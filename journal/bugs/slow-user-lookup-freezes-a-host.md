---
state: fixed
---
# A slow user directory froze a host during a reload

Found by an independent check.

## How it showed
One lookup took 4 s, and transactions that called the host meanwhile aborted as `failure`.

## The cause
The event loop itself read the config and looked up its names.

## The fix
Another thread does both. Requests that arrive meanwhile wait for a reading of their own, so none misses an edit.

## Tests
`a_host_serves_while_a_reload_waits_for_its_config`.
