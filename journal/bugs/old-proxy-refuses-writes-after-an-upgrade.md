---
state: fixed
---
# Once the daemons were upgraded, a proxy of 0.3.0 refused a service's own writes for good

Found by an independent check, on real processes.

## How it showed
One transaction aborted after the service's response had arrived. From then on the proxy refused every write of that process outside a join.

## The cause
The daemons had stopped telling a token's bearer of its response, since the new proxy does not listen. The old one still relied on it. No test ran the old release's programs beside new daemons.

## The fix
A server that asks is told again. To say that calls have no lineage would also have calmed the old proxy, but would have turned off its checks of parallel calls.
`scripts/test` now rolls a busy fleet from the last release, while that release's services and commands go on working.

## What it costs
One message for each token, only for a server that asks. CI builds one more release.

## Tests
`a_bearer_that_asks_hears_when_its_response_has_arrived` and `a_busy_fleet_rolls_from_the_last_release_beside_that_ones_programs`.
