---
state: fixed
---
# A dropped removal took effect through one host that was cut off, and a named service vanished with its data

Found by an independent check.

## How it showed
`fleet remove 4 --dead` was paused just before it delivered its decree. Host 4 returned, and a second operator, who could not reach host 3, dropped that change and moved a service to host 4. The first command woke, and host 3 took its decree. Once the cut had healed, host 4 was removed everywhere.

## The cause
Each host decided alone whether a late decree was still wanted, and gossip then spread what any of them had taken.

## The fix
Only one host decides, [the proposal's arbiter](../agreeing-on-changes.md). The command gives the decree to nobody else before that host has taken it, and no other command drops it without that host's word.

## What it costs
One more exchange with one host for each such change. If a command is interrupted and its arbiter is down, the next may refuse until that host is back or replaced.

## Tests
`a_dropped_removal_gets_in_through_no_host_that_was_cut_off` and `a_command_goes_on_if_its_arbiter_dies`.
