---
state: fixed
---
# The commands called a reader aborted whose owner had been told that it committed

Found by an independent check.

## How it showed
`outcome --json`, `abort --json` and the shell said `aborted` at once, with no fault.

## The cause
No log records a reader's commit, so a host knows only that the transaction had no effect. Those three cut off the words "or changed nothing".

## The fix
They say `aborted_or_read_only`. An exact answer would take a force for each reader: after a power loss, a reader's commit and an abort leave the same disks.

## Tests
`no_command_calls_a_reader_aborted_that_was_told_committed`.
