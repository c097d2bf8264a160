---
state: open
kind: delay
---
# Far past the limit of a key with early locks, most plans use up their tries

Found by [the benchmark](../early-locks.md#what-it-gains). Nothing was lost.

## How it shows
`amalgam bench --hosts 6 --one-hot-key --plans --early-locks` commits all of 14,000 a second on 32 cores. Of 20,000 a second for 3 s only a third commit, and the others end as `overload` after 17 tries.
The goal is that 90% of the limit still commits.

## The cause
It is not known which bound refuses them so fast. The simulator has neither the daemon's bounds on a session nor its guard, so those are the first suspects.

## Tests
None, since the simulator does not show it. With processors that carry about 1,000 such plans a second, and 4,000 offered for 3 s, all commit at 800 to 1,300 a second.
