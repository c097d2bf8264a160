---
state: open
kind: hang
---
# If other programs delay every call by 25 ms, a slow service can hold back all owners of a host

Found by running an independent check again, after [its fix](starved-host-holds-back-its-owners.md).

## How it showed
At a load average of 85 on 32 cores, 379 of 6,000 calls to a service that sleeps had not begun when the load ended. A bystander waited 2.7 s.
In a second run all began at once, while only 59% did with the build from before that fix.

## The cause
Probably most calls spent 25 ms outside their servers. A unit test shows the same with that delay. The floor takes it for harm and gives way, and sleepers then fill the limit's eight places.

## What was tried
The floor now leaves out the server's own time. The rest looks the same whether other programs or other hosts of the fleet take the CPU, and in the second case all must hold back.
Left to try: let a backlog use the floor's free places.

## Tests
`a_service_that_sleeps_holds_nobody_back_while_other_programs_delay_every_call` is expected to fail.
