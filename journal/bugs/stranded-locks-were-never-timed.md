---
state: fixed
---
# `amalgam check` never timed the locks that a lost owner or birth host left behind

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
It hid failures. A history in which such a lock kept others waiting for any length of time passed, although promise 2 counts from the loss.

## The cause
`LateDecision` times attempts that asked to commit. One that was lost earlier has no decision to time, and neither has a lock that outlives its decision.

## The fix
The rule `StrandedLock` looks at those who wait. It fires when a request stayed unanswered for 5 s, after an attempt that used its lock was lost, while nobody
who still ran can have held the lock and no fault was in the way. A birth host that is paused or cut off counts as lost from then on, whenever its owner hears of it.

It sees nothing if nobody waits that long, or only within nested calls. A killed replica still counts as away for 5 s after its restart. The audit has no such allowance.

## Tests
The five in `dev/lab/tests/check/stranded.rs`. Without the rule, the four that hold a doctored history fail.

## An independent check
By reading, the rule only adds to the others, and has the blind spots that are named here. Its tests were not run again.
