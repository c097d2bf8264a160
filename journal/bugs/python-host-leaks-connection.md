---
state: fixed
id: H20
---
# A Python `Host` that nobody held kept its connection for ever

H20.
Found by the independent reviews of `7223469`.

## How it showed
A program that made one for each use ran out of connections.

## The cause
The event loop holds the connection, and nothing closed it.

## The fix
A host that is collected closes its connection. Its transactions hold it, so none is cut short.

## Tests
`test_a_host_that_nobody_holds_gives_its_connection_back`, after the first reproducer.

## An independent check
The first reproducer was run again, and passes.
