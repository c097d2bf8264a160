---
state: fixed
---
# Two stuck chains had a host refuse work that needed no lock

New.
Found by the independent check of [another fix](last-tries-turned-away.md).

## How it showed
In a story, an owner that cannot yield began 400 transactions a second, each of 40 ms and without a lock. Every 400 ms two blockers of other owners stood in a chain for a moment.
Of its 10,818 transactions 1,959 were refused as `overload`, after 5 s. With one such pair in 3 s, 29 of 8,480 were.

## The cause
It came with [the hold on last tries](last-tries-turned-away.md). Each release imposed a limit of eight on the whole host, and made backlog of those that had been held. Fresh work then kept more than a quarter
of the limit in use, so the backlog had only its few turns.

## The fix
The limit is imposed only if an eighth of the host's latest 256 or so transactions have waited for a lock, or been turned away. Otherwise each that was held begins at a random time
within four times the length of the hold, and within a quarter of its timeout.

Doing without the limit altogether was tried first. Stalls were then no worse, but at keys far past their limit 9,382 of 19,318 never committed.

## What it costs
Work that needs no lock is still held, for up to a quarter of its timeout. A host of which an eighth of the work met busy locks still had the limit for all of it, [which is fixed](one-client-throttles-its-host.md).

In the rows of the earlier fix, with one seed: 7,437 never commit at keys far past their limit, where that had measured 6,850, and 1,050 after the pause of 3 s, against 940. The pause of 0.5 s still costs no `overload`.

## Tests
`a_few_stuck_chains_do_not_throttle_a_host_whose_other_work_needs_no_lock`.

## An independent check
Load past the limit of its keys was played in the simulator, where the limit is rightly imposed. There the holds and their releases [fed each other](holds-fed-the-thrashing.md), which is fixed. Work without locks beside stuck chains was tried only by the story above.
