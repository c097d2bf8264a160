---
state: fixed
---
# A replacement that guarded nobody crashed as it gave up its own replica

New.
Found by the simulator, in about one seed of 3,000.

## How it showed
The daemon panicked with an index out of bounds, as in seed 2702061200 at `a7cd6dcd`.

## The cause
It came with [an earlier fix](upgraded-hosts-passed-for-moved.md). A new replica asked the host's own whether it had only been upgraded, even if it was to take the place of that one, and there was no other.

## The fix
Without an own replica the host counts as moved, which is the careful answer.

## What it costs
Nothing.

## Tests
`a_replacement_that_guards_nobody_can_give_up_its_own_replica`.
