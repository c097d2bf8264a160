---
state: fixed
---
# A standby that could not import kept a sound one from taking over

Found by an independent check.

## How it showed
Its own log had a gap that a stalled group kept open. It stayed at "copying", and refused its rival.

## The cause
It claimed before it could write any record.

## The fix
A host claims or imports only once its own records of that server are settled. Until then it is shown as not ready.

## What it costs
Nothing.

## Tests
`a_standby_whose_own_log_has_a_gap_leaves_the_service_to_the_next`.
