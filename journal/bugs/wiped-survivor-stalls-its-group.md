---
state: fixed
---
# A survivor that was wiped during an interrupted reopening stalled its group until the last resort

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A reopening had proposed its handover and was interrupted, and a survivor lost its whole disk. The group then said that too few copies were left, although the missing members were back with theirs.

## The cause
The wiped survivor [must take the handover back](restored-survivor-forgot-its-vote.md), so the epoch ends. In the next one it counted as lost, for it might have forgotten promises there. So do the newcomers and the members that were left out.

## The fix
Only the survivors bring a log into that epoch, and its first gate needs the logs of them all. So nothing has been promised there while one survivor is still in the old epoch. One that has proof of its disk now says so at the gate, and the
wiped one is then no lost disk in the next epoch. [Without such an answer the stall remains](survivor-wiped-in-the-next-epoch.md).

## What it costs
An optional field in answers at the gate.

## Tests
`a_survivor_that_is_wiped_after_the_handover_was_proposed_stalls_nothing` passes unchanged. `a_wiped_survivor_is_not_spared_on_the_answer_of_one_that_may_be_old` bounds the rule. No model covers reopenings.

## An independent check
An old copy of the other survivor gives the same answer after the epoch has begun, and a story lost a forced record that way. It did with a restored disk too, since [the gate spared that copy's successor from being heard by all](gate-skipped-members-after-a-reopening.md). That is fixed, and the rule stays: at worst it takes a lost disk for an old one.
