---
state: fixed
---
# Readers of one row kept its writer waiting until its deadline

Found by an independent check.

## The cause
PostgreSQL lets a new sharer pass a writer that waits.

## The fix
A keyed reader queues in the adapter behind a writer that has been seen to wait for its row. If the reader may itself be in the writer's way, or no key names the writer's row, it waits for 1 s at most.

## What it costs
Such readers wait, and can be in a deadlock, where they used to pass.

## Tests
`readers_that_keep_coming_do_not_starve_a_writer`.
