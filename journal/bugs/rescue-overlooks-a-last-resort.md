---
state: fixed
---
# `rescue` did not warn that a service's copy is superseded, if `fleet refound` had lost the newest before

Found by an independent check, on real processes.

## How it shows
After `refound`, a named service [waits for the operator's consent](last-resort-serves-a-superseded-copy.md). The operator rescues the cluster without having given that.
`rescue --accept-data-loss` opens the service with the newest copy that is left, as it should. But it did not say that this copy may be outdated.

## The cause
`Disks::may_be_outdated` asked only whether each log is whole, and one that was founded anew is.

## The fix
It also asks whether a log of the service's hosts was founded anew since the operator's last consent. A first try looked in the map, but only the disks have those rosters.

## Test
`a_rescue_after_the_last_resort_names_the_service_whose_copy_may_be_superseded`.
