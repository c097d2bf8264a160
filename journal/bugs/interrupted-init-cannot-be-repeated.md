---
state: fixed
---
# An interrupted `init` could not be repeated in a directory that had existed

Found by an independent check.

## How it showed
The second run said that it held a cluster.

## The cause
It wrote `cluster.toml` first.

## The fix
It works in a draft inside that directory, and then moves the files up, `cluster.toml` last. An interruption during those renames still needs the files deleted.

## What it costs
Nothing.

## Tests
`init_can_be_run_again_in_a_directory_that_existed`.
