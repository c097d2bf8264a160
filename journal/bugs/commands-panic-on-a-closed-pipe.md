---
state: fixed
---
# Commands panicked when their reader had gone

Found by an independent check.

## How it showed
`init`, `reload`, `completions` and `up` did, as after `| head -1`.

## The cause
The standard `println!` panics then.

## The fix
Both binaries use anstream's macros, and tables ignore a closed pipe too. A command ends with its own exit code.

## What it costs
Nothing.

## Tests
`commands_do_their_work_and_keep_their_exit_codes_when_nobody_reads_their_output`.
