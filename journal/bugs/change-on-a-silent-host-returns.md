# A change to the fleet that has reached only silent hosts can take effect after a later one that conflicts with it

Found by reading our own design. Open.

## The cause
A command is interrupted or paused as it delivers, and only hosts that the next command cannot reach get its decree. That command [drops the change](../agreeing-on-changes.md), and gossip later spreads it all the same.

## What was tried
Letting the next command deliver it is sound here, but [removed hosts that nobody wanted removed](drain-completes-an-abandoned-removal.md), which took only one fault. A host could obey such a decree only once a majority has it. That needs a new version of the protocol.

## Tests
`a_change_that_has_reached_only_a_silent_host_takes_no_effect_after_a_later_one` is expected to fail.
