---
state: fixed
id: H20
---
# The guide's `Meter` could not start again after a crash

H20.
Found by the independent reviews of `7223469`.

## How it showed
With the coordinator log, one kill of the daemon made its recovery fail at every later start.

## The cause
A restart fills a gap in a server's records with one that is empty and aborted. The guide decoded each record before it looked at `aborted`.

## The fix
A scan in either SDK leaves such records out, which also mends the servers that were copied from the guide. The guide now skips what is aborted first.

## Tests
`a_server_that_decodes_every_record_starts_again_after_a_crash`, after the first reproducer.

## An independent check
The first reproducer was run again, and passes.
