---
state: fixed
---
# If other programs delay every call by 25 ms, a slow service can hold back all owners of a host

Found by running an independent check again, after [its fix](starved-host-holds-back-its-owners.md).

## How it showed
At a load average of 85 on 32 cores, 379 of 6,000 calls to a service that sleeps had not begun when the load ended. A bystander waited 2.7 s.
In a second run all began at once, while only 59% did with the build from before that fix.

## The cause
Probably most calls spent 25 ms outside their servers. A unit test shows the same with that delay. The floor takes it for harm and gives way, and sleepers then fill the limit's eight places.

## The fix
The floor is gone. [The window](../one-window.md) falls below the load that a host has been carrying only if most calls take 25 ms *more than twice the usual*, without their servers' time. What calls take while few are under way is usual, and so is any delay that has lasted for 10 s with the window at eight places.

So if other programs suddenly delay every call by that much, a host with a crowd is still held to 80 sleepers a second, but for 10 s at most. Until then it cannot tell them from other hosts of its fleet.

## Tests
`a_service_that_sleeps_holds_nobody_back_while_other_programs_delay_every_call`, and `calls_that_stay_slow_while_a_crowd_is_held_back_become_usual_only_after_ten_seconds`.
