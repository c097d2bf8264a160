---
state: fixed
---
# A service that waited for consent opened empty in a restored or rescued cluster

Found by an independent check, on real processes.

## How it showed
The cut's note said that the service would wait. It opened by itself, with no data.

## The cause
With no copy anywhere, the first host took the branch for a service that has just been named, and that branch did not read the cut's mark. A rescue took its own `--accept-data-loss` as consent, and did not name a service without any copy.

## The fix
Every branch asks [the one rule](../one-rule-for-lost-copies.md). A cut and a rescue both carry the doubt, and only a later consent lifts it.

## What it costs
One more command after such a rescue.

## Tests
`a_service_that_was_lost_with_its_only_copy_stays_closed_after_a_restore_or_a_rescue`.
