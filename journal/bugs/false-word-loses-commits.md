---
state: bound
---
# An operator's mistaken word that machines are off, or that no disk was restored, can lose commits if no host in reach knows better

Found by an independent check of the manual, and then played in a test.

## How it showed
`fleet refound` gave up a log that three hosts still wrote behind a cut, on the word that their machines were off. After the same word to `fleet reopen`, a host whose machine was rolled back committed with the members that were left out.

## What is checked
`reopen`, `refound`, `remove --dead` and `replace --old-machine-is-off` now have every host that answers call the silent ones, and refuse if one of those replies within a second. Before, only the operator and one survivor tried.
The first two also [need most of the fleet, and shut the silent hosts out](last-resort-behind-a-cut.md). A word about disks never overrules a marker or [another host's log](old-copies-without-a-witness.md).

## Why no fix exists
1. Three machines of a group burn.
2. At that same moment they are cut off from all other hosts and from the operator, and go on committing.

The rest of the fleet has the same disks, and gets the same messages, in both. The command exists for the first, and so acts in the second. Only something outside the network could tell them apart, such as a power switch.
The word about disks has [two such histories](old-copies-without-a-witness.md) too.

## What it costs
Each of those commands takes a second longer.

## The bound
The guarantees hold while the operator's words are true: `--machines-off`, `--dead`, `--old-machine-is-off`, `--old-cluster-is-off`, `fleet vouch`, `disks_are_never_restored` and [`machines_are_never_rolled_back`](../never-rolled-back.md).

Neither history above has a majority in reach, so to wait would break no promise, and `reopen`, `refound` and `disks_are_never_restored` could be removed. That would delete about 1,100 lines and two stalls.
They stay, since each is asked for by name, and since the only other way on, `rescue`, stops a whole fleet for the sake of one log.

## Tests
`a_survivor_that_is_cut_off_with_the_operator_cannot_tell_that_its_log_still_works` and `a_false_word_that_members_are_off_lets_a_ward_that_is_set_back_commit_with_them` play the bound. So do `a_ward_of_three_replicas_that_is_set_back_against_the_word_forces_with_a_laggard` and `a_rollback_against_the_word_goes_unreported_if_a_guardian_of_three_had_only_just_returned`, for the word on rollbacks.
Since that word [spares proofs](../commit-without-proofs.md), a rollback against it can lose commits with any number of replicas: `a_revert_breaks_promises_if_the_operator_has_ruled_it_out`.
`a_host_that_only_the_operator_misses_is_not_taken_for_dead` and `a_log_is_not_given_up_while_a_host_outside_its_group_reaches_its_members` pass.
