---
state: fixed
---
# Consent to one loss of a named service let it open empty after the next

Suspected by an independent check, and then played in a test.

## How it showed
After a `rescue`, or `service move --accept-data-loss`, a later `refound` lost the service's newest copy again. It then opened empty, and nobody was asked.

## The cause
The consent stays in the map, and names only the last copy that is left. After the second loss that is the same one.

## The fix
It no longer counts once the log of one of the service's hosts has been refounded after it.

## What it costs
One more command after such a last resort.

## Tests
`consent_to_one_loss_of_a_service_does_not_cover_the_next`.
