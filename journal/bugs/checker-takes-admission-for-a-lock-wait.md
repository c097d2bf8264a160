---
state: fixed
---
# The history checker took a plan's wait for its turn for a stranded lock

A fault of the checker, not of the product. Found by an independent check.

## How it showed
On cores that were far too few for the load, `amalgam chaos --hosts 5 --services 2 --rate 60 --seconds 25 --birth-host 2 --plans --seed 12` reported 281 stranded locks.
Two thirds of the waiters had never begun: they were turned away as `overload` after 5 s in the admission queue.

## The cause
A plan's operations are recorded as sent with its request to begin. Any other transaction sends them once it has begun, so its time in that queue was never judged as a wait for a lock.

## The fix
The history says when a plan's request to begin was answered, as `admitted_us`, and its wait counts from then. The limit is the same, and so is the time for which a plan may hold a lock.
A history without that field is judged as before.

## Tests
`a_plan_waits_for_no_lock_until_it_is_admitted`.
