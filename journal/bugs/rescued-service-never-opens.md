---
state: fixed
---
# A service whose newest copy was lost never opened

Found by an independent check.

## How it showed
After `rescue` or `refound`, all its hosts stood by for ever.

## The cause
The highest number that was left was that of a discarded copy.

## The fix
The map can say that all copies after some number are given up. A claim that finds only that opens the service empty. `rescue` signs this itself. After `refound` the operator does, with `service move --accept-data-loss`, and `service list` names that.

## What it costs
Nothing.

## Tests
`a_service_whose_newest_copy_is_lost_begins_empty_after_a_rescue` and `a_service_whose_newest_copy_is_lost_opens_empty_at_the_operators_word`.
