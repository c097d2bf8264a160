---
state: fixed
---
# A guardian whose first round trip met a stall delayed takeovers by most of a second

New.
Found by the simulator, in seed 1099821695823 at `925782c7`.

## How it showed
A host's stores stayed closed for over a second after every group had a majority again, and a call to one of them failed. They waited for the guardians of a host that was cut off to take over. Nothing was lost.

## The cause
A host times the round trips to its guardians, and expects no answer sooner than after three of them. One slow round trip is discounted by comparing it with those before, but the first has none before it.
Here the first spanned an outage of 770 ms, on a network whose round trip is 4 ms. So that host gave the silent leader 900 ms in place of 120, and withheld its vote until then.

## The fix
A first round trip of over 250 ms only serves for comparison. A shorter stall still passes for distance until the next round trip, or for 10 s, and a takeover then takes up to a second.

Leaving out every first round trip was tried first. Idle hosts with round trips of 90 ms then repeated their appends too early, and `cycles_are_broken_in_time_on_the_slower_processors_without_a_rush` failed in all eight seeds.

## Tests
`a_guardian_whose_first_round_trip_met_a_stall_delays_no_takeover` fails without the fix. With it the seed keeps its course, and the fence is answered 0.5 s after the outage.
