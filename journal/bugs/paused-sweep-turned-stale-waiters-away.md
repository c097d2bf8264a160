---
state: fixed
---
# A sweep whose host had been paused aborted transactions as overload for waits that might be long gone

New.
Found by the independent check of [another fix](starved-sweep-had-no-time-limit.md).

## How it showed
In memory, a sweep of a large knot stood still for 10 s. It then went on, and turned transactions away on the word of the waits that it had gathered before.

## The cause
[The limit on time](starved-sweep-had-no-time-limit.md) did not count the pause, but still came due after it. [The limit on waits](knots-have-no-limit.md) took no notice of pauses. Neither is confirmed, as an accusation is.

## The fix
Once a second has passed between two turns of its choosing, a sweep only accuses. The next one turns away what is still too much.

## What it costs
A pause while the sweep still gathers [is noticed too](sweep-paused-while-it-gathered.md), but not a link that holds up its letter. The abort is then still `overload`, and never `deadlock`.

## Tests
`nobody_is_turned_away_on_the_word_of_waits_from_before_a_long_pause`.
