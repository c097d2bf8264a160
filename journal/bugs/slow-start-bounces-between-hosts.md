---
state: fixed
---
# A service that started slowly bounced between its hosts, and each hung start slowed the next failover

Found by an independent check, on real processes.

## How it showed
A planned move of a service that needs 12 s to recover took 37 s, and six starts. And the same hung start was given up after 7, 13, 23 and 42 s.

## The cause
[The watchdog](../service-failover.md) gave a start 5 s. Each host doubled that for itself after each late one, and never went back.

## The fix
The serving host tells its standbys how long the last start took, or has taken so far. The next gets twice that and 5 s. A quick start brings it back down.

## What it costs
A start that really hangs is noticed later if the service starts slowly. After a restart of all its hosts nobody knows the time, so the first start may still be cut short.

## Tests
`a_service_that_starts_slowly_stays_where_it_was_moved` and `a_start_that_hangs_is_given_up_as_soon_as_the_one_before`.
