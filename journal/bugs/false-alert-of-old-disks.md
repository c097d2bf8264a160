---
state: fixed
---
# `AmalgamMajorityWasBehind` fired after disks had been replaced in turn

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In an idle group, the disks of the guardians were replaced one after another, each after the last had caught up. If their news of that was lost, the ward raised a critical alert about lost commits. A story showed it.

## The cause
The ward added up what it had seen at different times, and only that one message took a replica off its list.

## The fix
The alert and its counter `majorities_behind` are gone. [The gate now waits](three-old-disks-in-silence.md) on what the replicas say of themselves at present, and `AmalgamGateWaits` reports that.

## Tests
`disks_that_are_replaced_in_turn_ask_for_no_operator_and_nor_does_a_power_loss` is the earlier test of false alerts, and now also loses that news. With the counter it failed. It now demands that every replica catches up by itself.

## An independent check
No rule, metric or document names the alert any more. By reading, the wait that replaces it counts only answers of a replica's present incarnation, so lost news cannot add up. The changed test demands more than it did.
