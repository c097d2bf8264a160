---
state: fixed
---
# A stall at hot keys turns away owners that do not retry

New.
It was the known price of [one cap on a lock's queue](../one-cap.md).

## How it showed
16 simulated hosts have 2,400 transactions a second for 3 s, with their hottest keys near the limit, and no owner retries. One host pauses for 500 ms. 451 of 7,279 transactions are aborted as `overload`.
With the holds that the cap replaced none was, but p99 was 2.8 s.

## The cause
The stall leaves more waiters at a hot key than its cap. They hold other locks, so to let them all queue starts a jam that never ends.

## The fix
Such a try now joins the full queue, and [its birth host begins fewer of them](../pacing-owners.md). A grace period of 300 ms or more before the cap binds had left the fleet jammed.

## Tests
`a_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield` passes as it was first written. `a_stall_at_hot_keys_costs_few_owners_that_cannot_yield_and_is_soon_over` plays the same faults, and bounds the delay.
