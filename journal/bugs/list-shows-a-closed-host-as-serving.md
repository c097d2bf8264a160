---
state: fixed
---
# `service list` showed a host without a majority as serving

Found by an independent check.

## How it showed
Every call failed, and the command exited with 0.

## The cause
It did not ask whether the host was open.

## The fix
It uses [the same test as `service add`](stalled-standby-stops-a-running-server.md).

## What it costs
Nothing.

## Tests
`a_host_without_a_majority_is_no_standby_and_serves_nothing`.
