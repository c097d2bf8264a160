---
state: fixed
---
# A guardian that had dropped entries sat idle until its leader's next retry

Found by the simulator: seed 1309 (`DecidedInTime`), and seed 2077 (`Rest`), whose trace shows the same pauses.

## How it showed
A host had a backlog of forces, and needed a guardian whose disk was behind. The backlog took many seconds to drain. A commit behind it was undecided after 5 s,
and fences went unanswered, so stores on other hosts stayed closed. Nothing was lost.

## The cause
A guardian silently drops entries while its disk is behind, or has no spare segment. That may last only a few milliseconds, but the leader sent them again only at its next retry.
Overload control stretches that wait when proofs are slow, and the wait itself makes them slow. In both seeds the group worked for under 100 ms, and then idled for 300 ms.

## The fix
The guardian sends `CaughtUp` to the leader as soon as its disk takes entries again, and the leader resends at once.
A shorter retry was not tried: it would add packets when the network is full, which is what the longer one is there to prevent.

## Tests
`a_guardian_that_has_dropped_entries_asks_for_them_as_soon_as_its_disk_has_caught_up`. It also shows that the force waits for the retry if that message is lost.
