---
state: fixed
---
# After all hosts were restored in place, a host that was added again repeated its ids

Found by an independent check, on real processes.

## How it showed
`amalgam outcome` said that a transaction had taken effect which had aborted in that host's earlier life.

## The cause
A log's first run counts its ids from 1, and only later runs begin at a random number. A restore in place changes no term, and gives the same host number out again.

## The fix
An added host's first run begins at a random number too.

## What it costs
Its first ids are longer. A cluster's first hosts [needed the same](first-run-repeats-ids.md).

## Tests
`a_host_that_is_added_again_after_a_restore_repeats_no_id`.
