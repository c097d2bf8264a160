---
state: fixed
---
# A sweep counted a knot again in each look, and turned its members away within the limit

New.

Found by the independent check of another fix, by reading.

## How it showed
In memory, with a third of a core, a knot of 32,000 waits lost 333 members as `overload`, although [the limit on time](starved-sweep-had-no-time-limit.md) holds only from 32,768 waits on.
A young knot of 6,000 waits lost 847, because an older and larger one had taken the sweep's time.

## The cause
A sweep first looks at the waits that have lasted, and then at all. It added up the waits in the knots of each look, so most of a knot could count twice, and a small look was judged by the size of an earlier one.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

Each look counts only its own waits.

## What it costs
A later look with fewer waits is now judged to its end. Of 28 knots of 24,000 to 64,000 waits that took two looks, none took over 2.0 s with a third of a core, where it had been 1.8 s.
With a tenth of a core, five more of them took over 3 s, and up to 5.3 s, where they had lost members as `overload`. The slowest took 5.7 s before and after. [That case stays open](knots-on-starved-hosts.md).

## Tests
`nobody_is_turned_away_from_32_000_waits_on_a_third_of_a_core` and `nobody_is_turned_away_from_a_middling_knot_beside_one_that_takes_all_the_time`.

## An independent check
The change was only read, and nothing was found. No knot of this size was made on real processes.
