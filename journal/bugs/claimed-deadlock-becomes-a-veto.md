---
state: fixed
---
# A handler that aborted with the reason `deadlock` vetoed the work, which was then not retried

Found by an independent check.

## How it showed
The owner heard `vetoed`, where the fourth promise says `conflict`.

## The cause
A reply and a quit treated the same claim differently.

## The fix
Both make it a conflict.

## Tests
`a_deadlock_that_only_a_handler_claims_is_a_conflict`.
