---
state: fixed
---
# A survivor that lost its disk during a reopening helped commit what was then overwritten

New.
Found by the simulator.

## How it showed
A reopening was interrupted, and one survivor was restored from a backup, or wiped. It rejoined the two missing members, and those three confirmed commits. When the other survivor came back in reach,
its handover replaced them. That takes one bad disk, at any time until the survivors have met the others again.

In seed 104285 of the simulator, the restored survivor was elected in the very term in which it had voted for the other. It then saw two entries for one place, and stopped.

## The cause
The gate hears two of the three others, which overlaps every majority. But a reopening's quorum is two, and the one replica that need not be heard may be the other of them. The census
asked only whether the epoch had ended.

## The fix
Most hosts already had a decree that names the survivors. It now also bounds the terms of the orders, and is made anew for a later one. Answers at the gate and in a census pass it on to a replica
that it names. Unless that one has proof of its disk, it must then also hear the other survivors and match their logs. That ends with the first entry of a later term.

## What it costs
After a reopening that was given up, a survivor that reboots may wait for the other one, until the group has had an election, that host is removed, or the operator vouches. A decree of an earlier release
bounds no term, and so holds for its whole epoch. A wiped survivor may now [stall its group](survivor-wiped-in-the-next-epoch.md) where it might have lost commits.
The decree and the two answers each have a new optional field, which an earlier release ignores.

A survivor that is set back with its memory to before the reopening passes no gate, and [is not covered](epoch-revived-without-a-census.md).

## Tests
`a_survivor_that_loses_its_disk_after_any_step_helps_commit_nothing_that_is_then_overwritten` loses a forced record without the fix, and
`a_survivor_that_loses_its_disk_takes_the_handover_back_although_others_vouch_for_it` fails too. `a_reopening_that_was_given_up_holds_nobody_at_the_gate_once_a_later_term_has_an_entry` bounds the cost.
The operators of the stories and of the simulator now make the decree, as the real one does. Three in ten revivals cut off only the other survivor.

## An independent check
By reading only: each way through the gate, the overlap of a census with the decree, and orders that are still on their way. None was found by which a survivor that lost its disk helps commit without the other.
[One that was restored between two looks of the command](survivor-restored-during-a-reopening.md) was taken for sound, which is fixed.
