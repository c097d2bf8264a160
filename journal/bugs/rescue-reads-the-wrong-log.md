---
state: fixed
---
# `rescue` read a leftover `log/`, and not the log that the config names

Found by an independent check.

## How it showed
It said that every commit was there, and the new cluster lacked all since the log had moved.

## The cause
The path was fixed.

## The fix
It follows the config, and refuses if that log is not there. The package's full paths count from the copy of its directory.

## What it costs
Nothing.

## Tests
`a_rescue_reads_the_log_that_the_config_names`.
