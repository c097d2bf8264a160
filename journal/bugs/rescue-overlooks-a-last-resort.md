---
state: open
kind: wrong answer
note: >
  It takes `--accept-data-loss` twice, for `refound` and for `rescue`. Both `refound` and `fleet show` have named the service before.
---
# `rescue` does not warn that a service's copy is superseded, if `fleet refound` had lost the newest before

Found by an independent check, on real processes.

## How it shows
After `refound`, a named service [waits for the operator's consent](last-resort-serves-a-superseded-copy.md). The operator rescues the cluster without having given that.
`rescue --accept-data-loss` opens the service with the newest copy that is left, as it should. But it does not say that this copy may be outdated.

## The cause
`Disks::may_be_outdated` asks only whether each log is whole, and one that was founded anew is.

## A fix
It should also ask whether a log of the service's hosts was founded anew since `given_up_at`. The map's rosters do not tell, as a first try showed. Those on the disks do, so `Rescue` must expose them.

## Test
`a_rescue_after_the_last_resort_names_the_service_whose_copy_may_be_superseded` is an expected failure.
