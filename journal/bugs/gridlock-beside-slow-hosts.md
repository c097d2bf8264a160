---
state: fixed
---
# In a gridlock beside hosts that were 400 ms slower than the rest, a cycle could stand for 3 s

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
Among some 27,000 waits on eight hosts, two of which answered 400 ms later than the others, a cycle stood for 3 s or more with seven seeds of twenty.

## The cause
A slow host is asked for its waits only once it has named its neighbours. By then it had often begun a sweep of its own, of the same round. If that had drawn the shorter delay, the host showed nothing to the quick one.
So a trace had few sweeps with the waits of all hosts, and the slow host's own took over twice as long.

## The fix
A sweep's rank is now its delay plus its host's usual round trip, so a slow host's sweep gives way to a quick one's.

## Tests
`nor_beside_slow_hosts_whatever_the_seed`. Over twenty seeds the longest cycle stands for 2.0 to 2.6 s, against 2.3 to 3.7 s.

## An independent check
Its twenty seeds were run again after three more changes to sweeps, and pass. So does a gridlock beside one host whose turns take 50 ms, [since another fix](starved-host-held-off-the-sweeps.md).
