---
state: fixed
---
# `service move --accept-data-loss` left its consent in the map although nothing was lost

Found by reading our own design.

## The cause
The command signed that decree whenever no host held the service, and before it checked `--to`. After a later loss the service could then have begun empty unasked.

## The fix
It checks `--to` first, and signs nothing if the newest copy is whole and knows all hosts of the list.

## What it costs
Nothing.

## Tests
`consent_to_a_loss_is_not_kept_if_nothing_was_lost`.
