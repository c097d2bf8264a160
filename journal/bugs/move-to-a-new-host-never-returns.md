---
state: fixed
---
# `service move` to a host that was no standby never returned

Found by an independent check.

## How it showed
The service moved, and the command waited out its timeout.

## The cause
It looked for the service only on the hosts of the old list.

## The fix
It reads the map at each step.

## What it costs
Nothing.

## Tests
`a_move_to_a_host_that_was_no_standby_returns`.
