---
state: fixed
---
# Round trips that are long only now and then cost a host of a wide fleet a part of its load

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
If a host of a wide fleet has round trips of 100 ms for one second in five, and quick ones otherwise, it holds new work back each time. A fifth of its transactions with a deadline of 2 s then never commit.

## The cause
Slow polls are the sign of a full network. They [are tolerated](slow-start-under-changing-round-trips.md) only once the slow start has been short of the demand for longer than not, and here it recovers in between.

## The fix
Letting the time in between count for less was tried. The test below needs 190 commits of 200 and has 158. It had 158 when that time counted a quarter, and 179 when it did not count at all, so neither was kept.
Left to try: to tolerate such polls sooner as well. Rushes that recur could then make their own queues usual, so that needs the tests of a collapse with such rushes first.

## Tests
`and_to_one_that_is_long_for_one_second_in_five` is expected to fail.

## Since overload control was rewritten
The test, now `a_wide_fleet_gets_used_to_a_round_trip_that_is_long_for_one_second_in_five`, passes unchanged. [The new slow start](../one-cap.md) allows 21 begins a second at a delay of 90 ms, and never falls further for it.
A host with more work than that still queues it while the slow second lasts.
