---
state: fixed
---
# On a machine that was short of CPU, a slow service or long pauses held back all owners

Found by an independent check, and in the simulator.

## How it showed
On a crowded machine, 73 calls to [a service that sleeps](slow-service-holds-back-all-owners.md) never began. And a host that was paused for 89% of the time kept its owners waiting for 1.8 s, although it could carry their load.

## The cause
Late timers lower the limit to eight places or fewer. The floor should then keep the load that the host has been carrying. But it took every call of over 25 ms for harm, including the server's own time.
It also allowed only 200 ms for each transaction, and those of a paused host take longer.

## The fix
A return always says how long its server took, and the floor leaves that out. A host that is far behind adds its lull to the 200 ms.
[A very crowded machine still holds owners back](crowded-machine-holds-back-owners.md).

## What it costs
A return from a host that is short of CPU carries one more number, of a few bytes. Such a host also admits more work while its servers are slow, so more transactions hold locks there. Neither was timed.

## Tests
`a_service_that_sleeps_holds_nobody_back_while_other_programs_make_the_timers_late` and `hosts_that_are_paused_most_of_the_time_hold_nobody_back`.
