---
state: fixed
---
# Round trips that were long only at times kept a host of a wide fleet at a fraction of its load

New.
Found by the independent check of [another fix](slow-start-after-a-longer-round-trip.md).

## How it showed
In a story with 64 hosts, one host's round trips took 100 ms for 2 s, then 10 ms for half a second, and so on. It committed 12% of what was due, and was no better after 90 s. With a second of each it was about 22%.

## The cause
A longer round trip [became usual](slow-start-after-a-longer-round-trip.md) only if every poll stood in a queue for 15 s. One quick poll began that count anew, and made the quick time usual again.

## The fix
Once a slow start has been short of the demand for 15 s longer than not, and no peers were late, the slowest poll of that time is tolerated, up to 150 ms. That allowance follows the polls by 1 ms a second, and late peers end it.

Counting cuts that came in a row was tried first, and missed round trips that change every second.

## What it costs
Such a host still begins little for those 15 s. In a rush that fills the network for longer, polls may then stand in queues for 150 ms before the rate falls.
Round trips that keep changing between quick and over 200 ms, which is twice what the promises assume, still hold a host back.

## Tests
`and_to_one_that_is_long_only_at_times`.

## An independent check
Six simulated hosts had five times their load for 30 s. With the allowance, commits afterwards fell to 64 in the worst 5 s, of 500 that were due, and every decision was in time.
Allowing it only below the earlier demand gave 149. That was not kept, since a host whose demand grows later might then never get it.
