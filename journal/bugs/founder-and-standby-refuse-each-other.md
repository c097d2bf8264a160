---
state: fixed
---
# A newly named service that has never opened can stay closed if a standby is listed ahead of its first host

Found by the simulator, with seeds 37384275348563 and 37384275352107 at a2bdb6de.

## How it showed
A service was named, and faults kept its first host from opening it. The operator then put a standby ahead of that host on the list. With all hosts well again, every one still said "standing by" after 14 s. Nothing was lost.

## The cause
Two rules say whose claim goes first. The first host goes by its own, since only it can give the records a number. The standby goes by the list. So when their claims cross, each refuses the other.
Both then wait for exactly one patience, and their claims cross again. Uneven timers would probably end that on real hosts, where it was not tried. Both rules were there at d64862be.

## The fix
There is one order of claims, which both sides work out from the claims and the map. The first host goes first while it has no copy. Then come a planned claim, the newer copy and the list.

## Tests
`a_newly_named_service_opens_although_its_founders_claim_crosses_a_standbys`.
