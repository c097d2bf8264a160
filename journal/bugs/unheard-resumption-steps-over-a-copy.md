---
state: fixed
---
# An old copy that restarted twice could outrank its successor by chance

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
Two copies of a host ran at once, and their incarnations differed only by a little in the random bits. If the older restarted twice before it heard anybody, it could take its disk for whole, and with three replicas lose commits of the other.
Only a story has shown it.

## The cause
The [check at the gate](resumption-steps-over-a-copy.md) knew only the last step, and the guardians kept that only in memory.

## The fix
A knock names its *origin*, the incarnation that was drawn anew and from which the run has come by resumptions. Each replica keeps the highest origin of every seat on its disk, and its answer names it.
A run that has resumed, and hears of a higher origin with its own count, starts over as a replacement. Runs that died at the gate share its origin, so a loop of crashes stalls nothing.

Two copies that draw the very same count and the same 19 random bits still cannot be told apart by their numbers.

## What it costs
Eight bytes for each seat in a replica's promises, and one more such frame when a member starts anew.

## Tests
`nor_does_it_if_an_earlier_run_took_that_step_unheard`, which was expected to fail, and `nor_after_many_such_steps`.

The larger promises brought out [a full disk that did not show](full-disk-did-not-show.md).
They also let the expected failure of [the hedges](hedges-at-the-end-of-a-segment.md) pass by chance. It now runs sixteen seeds, and may fail for a slow force as well as for the count.

## An independent check
By reading, and nothing was run. A daemon that merely restarts is not taken for another copy after an upgrade, a rebuilt disk, a last resort, or a move or reopening through which it keeps its replica.
Its own origin is durable before it knocks, and goes with it into the next epoch. One that it does not know is told as 0, which nobody notes.

**One false alarm was found.** A guardian whose replica is voided in a seat that it keeps, as after a reopening without a successor for it, goes on with its incarnation but without its origin. The others still have that.
So its daemon's next restart starts over as a replacement, once, and waits for every member. That costs time and no data. It is [fixed](origins-out-of-step.md).
