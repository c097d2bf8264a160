---
state: fixed
---
# A veto is reported as `failure` if a confirmation is under way

Found by the simulator, once roots rechecked their locks.

## How it showed
Three of 250 seeds with `--vetoes` gave "its hosts did not all confirm their calls", with no fault.

## The cause
A host that had passed a confirmation on returned it as soon as it was cancelled, before its own call had come back. So the root never heard that host own up to that call.

## The fix
It waits for all the calls that it has made for the confirmation, also if one of them brought the abort.

## Tests
`a_veto_keeps_its_reason_while_a_confirmation_is_on_its_way_back`, through `confirm`. The recheck itself is [undone](../proved-ids-and-rechecks.md).
