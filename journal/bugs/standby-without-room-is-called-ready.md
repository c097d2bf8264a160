---
state: fixed
---
# A standby without room for the service was called ready

Found by an independent check.

## How it showed
`service move` waited out its timeout with "standing by".

## The cause
The host knew, but did not say.

## The fix
Each outline is measured against the room in the log. The host reports the obstacle, and a move fails after 10 s of that.

## What it costs
Nothing.

## Tests
`a_standby_with_a_small_disk_is_not_ready`.
