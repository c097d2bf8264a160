# A removed host's key erased logs, by way of a host that had been down

S4. Fixed.

## How it showed
A host was down while another was removed. As it started, it took a forged roster from the removed key and passed it on, and all replicas of that log were dropped.

## The cause
A host went by its own map from the moment that it listened.

## The fix
A host that starts asks each new link for the decrees that it lacks. Its core hears no peer until a majority of some group, any group, has answered, or the operator has been there (`daemon/quarantine.rs`).
A decree that arrives meanwhile breaks the link of whom it shuts out, and what was held from there is dropped. `remove` succeeds only once no majority of any group could lack its decree,
and both it and `replace` name the hosts that have not heard. The old key of a replaced host and a restored map are covered in the same way.

A majority of the fleet would be a simpler rule, but every start would then need most hosts in reach. A host that [is cut off and does not restart](bug-removed-key-behind-a-cut.md) is not covered.

## What it costs
A start takes one round trip more. A host that reaches no majority of any group answers only `status` and the operator. `remove` fails, after its work is done, while three hosts of one group are down.

## Tests
`a_host_that_was_down_during_a_removal_does_not_believe_the_removed_key` and `a_removal_does_not_succeed_while_a_majority_of_some_group_has_not_heard_of_it`. In the first reproducer the log keeps its data.
