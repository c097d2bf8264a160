---
state: fixed
---
# After a long pause, a detector planned a search for a quarter of a minute later

New.
Found by the simulator.

## How it showed
At seed 2199023258508 a host was not at rest 14 s after the last fault, although nobody waited there. No cycle was late for it.

## The cause
The pause before a quick search is repeated doubles each time, from twice the usual round trip. A daemon that had stood still for 6 s took that for up to half a second, so the last repeat lay up to 16 s ahead.

## The fix
No repeat is planned more than 3 s ahead. It could not keep the promise, and a wait that lasts so long is the sweeps' affair.

## Tests
That seed is in `the_seeds_that_once_failed_pass`. It fails without the fix.

## An independent check
By reading, repeats are dropped only where round trips take over about 94 ms. A cycle that one of them might have met by luck is left to its own search, or to a sweep.
