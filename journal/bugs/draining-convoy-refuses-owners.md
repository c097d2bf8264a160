---
state: fixed
---
# A convoy that drains turns away owners that block nobody

New.

## How it showed
With no fault and a light load, a lock is held for 1 s while 150 waiters a second join its queue. Each holds one other key, which nobody else wants.
In two runs, 660 and 682 of 1,204 such owners were aborted as `overload`, from the moment at which the holder let go. At `867efd1f` none was.

## The cause
Under [one cap on a lock's queue](../one-cap.md), a single hand-over is enough for a long queue to refuse every holder of other locks.

## The fix
That now takes [a sign that waiters hold contended locks](../one-cap.md#draining-convoys).

## Tests
`a_draining_convoy_turns_nobody_away_whose_other_locks_are_not_contended`, and
`scripts/audit --seed 21 --only convoys_with_quitters`
