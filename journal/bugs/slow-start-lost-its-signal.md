---
state: fixed
---
# A full network stayed full, because the slow start had nothing left to time

New.
Found by the load tests, before the rebuilt commit was released.

## How it showed
48 simulated hosts made no commit at all in the last 6 s of a run, 12 s after a cut had healed. Cycles stood in all eight seeds of a rush.

## The cause
The slow start took its sign of a full network from the polls that came before each call. The new commit has no such polls.

## The fix
It times the host's own proofs instead, one at a time. Each is a round trip to the guardians with no disk in it, and costs no further packet.
That also brought back [a known issue](rare-slow-round-trips-cost-commits.md), whose test had passed only because the slow start never began.

## Tests
`a_fleet_whose_network_was_full_gets_back_to_its_load_with_every_decision_in_time`, `a_wide_fleet_holds_back_before_its_network_is_jammed` and `cycles_are_broken_in_time_when_the_load_outgrows_the_network` failed without the fix.
