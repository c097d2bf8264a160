---
state: fixed
---
# Lowering `log_mib` below the size of a store closed it at each write

Suspected by an independent check, and then played in a test.

## How it showed
Each write made the store recover again, which aborted its readers too.

## The cause
The guard closes a server whose refused redo takes it a sixteenth over its limit. This one was beyond that from the start.

## The fix
That sixteenth now counts from where the server was when it was first found over its limit. Its writes abort as `overload`, which names the limit, until that is raised.

## What it costs
A hostile server can gain another sixteenth with each restart of its daemon.

## Tests
`a_store_that_is_beyond_its_new_limit_is_not_closed_at_each_write`.
