---
state: fixed
---
# A change to the fleet that had reached only silent hosts could take effect after a later one that conflicted with it

Found by reading our own design.

## The cause
A command was interrupted as it delivered, and only hosts that the next command could not reach had its decree. That command dropped the change, and gossip later spread it all the same.

## The fix
[An arbiter](../agreeing-on-changes.md) has every decree before any other host does. If it is silent, the next command completes a drain or a resumption, and refuses to pass over anything else. From protocol 11 on, a decree also names the proposals that it has dropped, so that those have no effect even if an arbiter is restored from a copy.

## What was tried
Letting the next command always deliver it [removed hosts that nobody wanted removed](drain-completes-an-abandoned-removal.md).

## Tests
`a_change_that_has_reached_only_a_silent_host_comes_before_the_next`, `a_dropped_change_has_no_effect_even_if_a_host_turns_up_with_it` and `a_removal_that_a_silent_host_may_have_is_neither_dropped_nor_completed`. They replace an expected failure that gave a host a decree with no bids, which no command leaves.
