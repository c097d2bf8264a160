# A cycle can stand for over 3 s while a rush swamps the processors of a wide fleet

H1. Open.

## How it showed
When 240 hosts share two cores and are offered ten times what they can commit, a cycle may stand for up to 9 s. Decisions stay in time, and most late cycles close in the first seconds of the rush.
On a full network, 48 hosts also had cycles of up to 3.8 s, and a lost owner's lock that stayed for over 5 s.

An independent check also met it on a full network, with 48 real daemons limited to 10,000 packets a second. In two of the three first reproducers of a collapse a cycle stood for 3.1 to 3.8 s, or a lost owner's lock for over 5 s,
with `machines_are_never_set_back` too. All three pass at 094eee6, so a later fix has caused this. Which one is not known, and no test here shows this part yet.

## The cause
A cycle takes about ten round trips to find and confirm, and they then take hundreds of milliseconds each, or seconds. In the simulator, a host had let in 11 transactions before its limit or its slow start held one back,
1.5 s into the rush. Those were several seconds of work.

## The fix
Fewer sweeps, fewer dials and the slow start took the late cycles of one run from nine to three.

Earlier limits were then tried in the simulator, on ten cycles among 96 hosts with round trips of 90 ms, with two seeds each. These are the cycles that ended as deadlocks in time, of 20:

| processor time for each input and packet | 2 ms | 4 ms | 6 ms | 12 ms |
| --- | --- | --- | --- | --- |
| no rush | 20 | 20 | 20 | 20 |
| the rush | 13 | 0 | 0 | 0 |
| never more than one transaction of each host | 20 | 10 | 10 | 2 |
| none begins while timers are 20 ms late twice in a row | 13 | 3 | 2 | 0 |
| none while one was 10 ms late, and a lull follows from that at once | 20 | 13 | 9 | 4 |

None was kept. Even the harshest leave cycles late, and they would hold back a fleet that is merely busy. So admission alone is not enough.
Left to try: let a daemon answer the detectors' letters in the middle of a long turn, together with the last row.

## Tests
`cycles_are_broken_in_time_during_a_rush_that_swamps_the_processors` and `cycles_are_broken_in_time_during_a_rush_on_processors_twice_as_fast` are expected to fail. `without_the_rush_those_processors_are_quick_enough` is their control.

The second once seemed to pass. Since [a first start takes the census](bug-first-disks-revive-an-ended-epoch.md), hosts this slow were not yet open when the trace began, and the test took the `failure` of a member for a broken cycle.
`sim-load` now slows the processors only once the cluster is open, and both tests demand a deadlock. The 240 real hosts were not run again.
