---
state: fixed
---
# After a long rush, a small fleet on a full network stayed down

New.
Found by the independent check of [another fix](slowest-polls-were-no-sign.md).

## How it showed
In the simulator, six hosts were offered ten times their load for 20 s. From 10 s after the rush they committed nothing, for the 50 s that their usual load went on.

## The cause
Polls are timed one at a time. While each took seconds, most rounds saw none end, and counted as good. The rate of [the slow start](small-fleet-on-a-full-network.md) grew in each of those
by a share of the demand, which was enough to keep the network full. A larger fleet has late peers to stop that.

## The fix
After a poll that was the sign, the rate does not grow until the next is timed, or twice its delay has passed.

## What it costs
If no further poll is made, a slow start recovers that much later. While the owners' retries of such a rush last, commits still swing between a third of the usual load and twice it.

## Tests
`a_small_fleet_gets_back_to_its_load_after_a_long_rush`.

## An independent check
The same rush was played on ten seeds with the setting, and on ten with the defaults and a network twice as wide. In all of them more than the usual load committed from 10 s after it, and no decision took over 3.5 s. That was with the later changes to the slow start.
