---
state: fixed
---
# A jam that lasted for 15 s taught the slow start that polls of seconds were usual

New.
Found in simulation.

## How it showed
Six simulated hosts whose network stayed full for 15 s of a slow start took polls of seconds for their round trip. They let in their whole load again, and committed next to nothing for another 20 s.

## The cause
A queue that lasts so long [counts as the round trip](slow-start-after-a-longer-round-trip.md). But the work that is left from before a jam can keep it up for longer.

## The fix
No poll of over a second becomes usual in that way. Peers seem down at such a round trip, so no fleet can work with one. The tests of small fleets were unsteady for [another reason](backlog-fills-the-network-again.md).

## Tests
`polls_that_take_seconds_never_become_usual`.

## An independent check
By reading, the bound only keeps a poll from becoming usual at once, and the usual time still ages as before. Its tests were run again and pass. Nothing else was tried.
