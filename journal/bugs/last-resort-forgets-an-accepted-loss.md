---
state: fixed
---
# After a last resort, `outcome` called a commit aborted whose loss had been accepted before

Found by an independent check, on real processes.

## How it showed
A commit was lost by a restore, and was "unknown" after `accept-loss`. After a later `refound` it was "aborted", although its other half stood.

## The cause
A log shows an accepted loss by a generation that differs from its last resort's epoch. The last resort made the two equal again.

## The fix
A log that had lost something before takes the generation after that epoch.

## What it costs
Nothing.

## Tests
`an_accepted_loss_stays_unknown_after_a_last_resort`.
