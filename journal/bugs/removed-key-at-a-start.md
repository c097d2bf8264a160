---
state: fixed
id: S4
---
# A removed host's key erased logs, by way of a host that had been down

S4.
Found while S4, which an independent review had reported, was being fixed and checked.

## How it showed
A host was down while another was removed. As it started, it took a forged roster from the removed key and passed it on, and all replicas of that log were dropped.

## The cause
A host went by its own map from the moment that it listened.

## The fix
The core hears nothing from a new link until a majority of some group, any group, has lately told the host the decrees that it lacks (`daemon/quarantine.rs`). It asks its own group, and after 200 ms
others in turn. An operator who reopens or refounds a log stands in for them. A decree that arrives meanwhile breaks the link of whom it shuts out, and what was held from there is dropped.
`remove` succeeds only once no majority of any group could lack its decree, and both it and `replace` name the hosts that have not heard.
The old key of a replaced host, a restored map and [a host behind a cut](removed-key-behind-a-cut.md) meet the same quarantine. But `replace` waits only for the members of that host's groups, and nothing can wait for a restore.

A majority of the fleet would be a simpler rule, but every start would then need most hosts in reach. [Several keys of one group](stale-host-believes-removed-keys.md) can still pose as its majority.

## What it costs
The first message on a new link waits one round trip to the guardians, unless the host has asked them within a second. A host that reaches no majority of any group answers only `status` and the operator
on new links. `remove` fails, after its work is done, [while too many hosts are down](removal-forgot-earlier-rosters.md).

## Tests
`a_host_that_was_down_during_a_removal_does_not_believe_the_removed_key` and `a_removal_does_not_succeed_while_a_majority_of_some_group_has_not_heard_of_it`. In the first reproducer the log keeps its data.

## An independent check
The first test fails without the quarantine, and so does the reproducer, aimed at version 5 of the protocol; with it both pass. A guardian whose own group was dead still served another group 0.4 s after its restart, against 0.1 s before. Two faults were found: a host with old rosters [stayed deaf for ever](deaf-with-old-rosters.md), and `remove` [overlooked earlier rosters](removal-forgot-earlier-rosters.md).
