---
state: fixed
---
# `status` passed a service whose process never finished starting

Found by an independent check, on real processes.

## How it showed
A standby's process was paused, and the serving one died. The standby's host took over, and every call failed with "no host runs the service". `status` and `services` exited with 0 for as long as that lasted.

## The cause
A server that was `starting` did not count as missed.

## The fix
It counts, unless `--may-be-missing` names it.

## What it costs
Both commands fail during an ordinary replay too, when the service indeed answers nobody.

## Tests
`status_fails_while_a_server_is_still_starting`.
