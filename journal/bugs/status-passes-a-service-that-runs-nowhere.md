---
state: fixed
---
# `status` and `services` exited with 0 while a named service ran nowhere

Found by an independent check, on real processes.

## How it showed
Every call failed, and the dead server was shown as `stopped`.

## The cause
A standby's waiting process counted as a sign of life.

## The fix
It no longer does. A standby is `waiting` while its service runs nowhere, which fails both commands, and they print what is in its way.

## What it costs
`status` also fails for the moment of a failover.

## Tests
`status_fails_while_only_a_standby_that_cannot_take_over_has_a_process`.
