---
state: fixed
---
# A backup's locks did not reach other machines

Found by an independent reading.

## How it showed
It was not run, since our tests have no NFS.

## The cause
NFS passes a lock on to its server only for a file, and these were on directories.

## The fix
`backup.toml` and `writer.lock` are locked too.

## What it costs
Nothing.

## Tests
`pruning_waits_for_a_reader_that_has_locked_only_a_file`.
