---
state: fixed
---
# After the last resort, a named service that had never moved opened empty by itself

Found by an independent check, on real processes.

## How it showed
All disks of the log of a service's first host were lost, and that log was founded anew. The service opened empty, although the manual says that it stays closed until `service move --accept-data-loss`.

## The cause
A first host without a copy took itself for one whose server had just been named.

## The fix
It stays closed if it has no records, and its log was founded anew after the naming and after the operator's last consent.

## What it costs
One more command after such a loss.

## Tests
`a_service_that_is_lost_with_its_first_host_opens_empty_only_at_the_operators_word`.
