# Choosing victims, and making sure of them

> The victims of a large knot are now [found by a sieve](sweeps.md#choosing-victims-in-linear-time). A cycle is now
> [confirmed before its victim is chosen](confirm-first.md), so accusations have no precedence. The rest stands.

Figures are from `amalgam sim-deadlock`, seed 1.

## No false victim
A search joins facts from different moments, so its cycle may never have existed. The victim's root therefore asks every
server and every root again (`confirm.rs` has the argument). The judge reads the true graph from the lock tables just
before anybody ends or gives up, and accepts a victim only if the very cycle that it was told was stuck at one instant.

| commits, aborts, withdrawn requests, restarts, loss, delay and repeats | victims | false |
| --- | --- | --- |
| with confirmation, which turned down 205,349 accusations | 1,003,264 | **0** |
| the harness forges every no of a server or of another host into a yes | 102,291 | 500 |

No deadlock in the first row was seen to last over 1.1 s. Ids of claims are never reused, and an upgrade is a new claim,
so that an edge cannot end and return. A pool's wait gets a new id when the pool gains a holder, for the same reason.

## How many
- *The youngest of each cycle* is what probes can do: 1.9 victims where one would have been enough.
- *Oldest first, and whoever closes a cycle is a victim* spares bystanders and is minimal, but when an old transaction is
  in several cycles it takes one from each (reasoned).
- **Chosen:** first look for one member whose abort frees all, youngest first, and otherwise go oldest first. That gave
  1,000 victims for 1,000 groups of 2 to 5 cycles, whichever member closed them, and 1,000 for 1,000 simple cycles.

The one victim may be the oldest, who could then starve. So the oldest is spared once it is a second old.

Two searches may see different parts of a knot. Instead of pinning the survivors, which needs a release, a root answers no
for a member that is itself being confirmed with higher precedence. We did not measure that rule by itself.

## Large knots
Listing a queue's edges is quadratic, so each claim is a node that also leads to the one before. The first version walked
forward from each member, with hash maps; a cycle is now sought from both ends, on arrays. A bound of 4 million visits
made the sparse knot take 4.5 s, in many sweeps, so it is 16 million.

| 20,000 waits on 400 hosts | members | victims | all broken in | longest turn of an event loop |
| --- | --- | --- | --- | --- |
| 2 for each member | 10,000 | 2,481 | 0.98 s | 0.7 to 1.5 s |
| 4 | 5,000 | 2,969 | 0.56 s | 0.39 s |
| 20 | 1,000 | 964 | 0.52 s | 0.05 s |

The last column is real CPU time on a busy machine, which the column before does not include. It was long enough for peers
to think a host down, so the choice is now made in slices of 131,072 visits, on packed arrays, and needs no bound. The longest
turns of the three rows fell from 1,600, 392 and 58 ms to 80, 53 and 37, at a load average of 35 to 60. What remains is linear:
building the graph. The first two knots are still broken within a second; the third took 0.41 s instead of 0.21.
In jams of up to 2,000 transactions the longest turn was under 10 ms.
