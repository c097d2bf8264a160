---
state: fixed
---
# A host forgot that its round trips were long at times, and held its work back again every three minutes

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a story with 64 hosts, one host's round trips took 100 ms for one second in three, and 10 ms otherwise. It got used to that after 21 s. Two and a half minutes later it committed about 60% of what was due, for 30 s.

## The cause
[The allowance for slow polls](slow-start-under-changing-round-trips.md) moved towards every poll by the same step. Where most polls were quick it sank, until the slow ones were the sign of a full network again.

## The fix
It falls only once no slow poll has come within 10 ms of it for 15 s.

## What it costs
A host notices a full network that much later for as long as such polls recur. The allowance is still 150 ms at most, and late peers still end it.

## Tests
`slow_polls_stay_tolerated_for_as_long_as_they_recur`.

## An independent check
By reading, the allowance keeps its bound of 150 ms, and late peers during a slow start still end it. Its tests were run again and pass. Nothing else was tried.
