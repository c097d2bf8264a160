---
state: open
id: H1
kind: hang
note: >
  They took up to 9 s with 240 hosts on two cores, at ten times their capacity. In the simulator's burst, most stand for over 20 s.
---
# Deadlocks stand far longer than 3 s while a burst overloads the CPUs

H1.
Found while H1, which an independent review had reported, was being fixed and checked.

## How it showed
When 240 hosts share two cores and are offered ten times what they can commit, a cycle may stand for up to 9 s. Decisions stay in time, and most late cycles close in the first seconds of the rush.

What 48 real daemons met on a full network had other causes: [an outage taken for a round trip](outage-taken-for-a-round-trip.md), [a slow start that came too late](slow-start-came-too-late.md), and [a herd](herd-jams-a-narrow-network.md).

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

Short turns were tried next, in the simulator's daemon, which then took all the detectors' letters and only four other inputs. These are the cycles in time, of 30:

| | 6 ms | 12 ms |
| --- | --- | --- |
| a quick search goes on when its answer comes late | 0 | 0 |
| that, and short turns, with or without the replicas' messages and pings going first too | 0 | 0 |
| that search, and none begins for 500 ms after a timer was 10 ms late | 19 | 0 |
| all of these | 19 | 3 |
| that search and that hold, and a slow start from the first poll that is 20 ms late | 21 | 10 |

None was kept. With short turns fewer searches even began, so the members' own calls seem to wait among the rest, and the cycles to close late.
Nor did it help to begin nothing while a host's own proof is 25 ms late: 2 of 10 cycles were broken in 20 s, as before.
Left to try: a daemon that serves its input by the age of the transaction, so that what began before a rush is not behind it.

**The measure is mended, and [the detector needs fewer round trips](../confirm-first.md). Neither ends this.** Timed from when its last member waits, every ring that was looked at had closed.
At 2 ms for each input, the old detector broke 36 of 80 in 3 s, and the new one 62, or 32 of 40 beside the new admission. At 6 ms and at 12 ms none is.
There one turn of a daemon takes 0.8 to 2 s, most of it for watermarks, pings and inquiries, and a cycle needs about eight turns in a row. So the cure must shorten the turns: fewer such packets, or a daemon that bounds its turn and takes the detectors' letters first.

## Tests
`cycles_are_broken_in_time_during_a_rush_that_swamps_the_processors` and `cycles_are_broken_in_time_during_a_rush_on_processors_twice_as_fast` are expected to fail. `cycles_are_broken_in_time_on_the_faster_processors_without_a_rush` is the control, at 6 ms.

**At 12 ms the control has failed since the commit was rebuilt,** so `cycles_are_broken_in_time_on_the_slower_processors_without_a_rush` is expected to fail too. Of 80 cycles in eight seeds, `a3d0c0d2` broke all in time, with or without
`machines_are_never_set_back`, and the new commit broke 71. The late ones that were looked at had members in copysets with two busy hosts. A likely cause, which is not proved: these hosts were idle, and a first call now also logs witnesses and news, so guardians were brought up to date over 200 times instead of 62.
Starting the delay before a late proof from the first round trip that was timed changed nothing, and was not kept.
**That is fixed, and the control passes again.** Wards repeated their appends after 50 ms, on round trips of 90 ms: 481 times for 30 transactions. They now wait for [three measured round trips](../one-cap.md). The lull of a strained host follows the same measure; without that, one cycle of 80 was still late.

The second once seemed to pass. Since [a first start takes the census](first-disks-revive-an-ended-epoch.md), hosts this slow were not yet open when the trace began, and the test took the `failure` of a member for a broken cycle.
`sim-load` now slows the processors only once the cluster is open, and both tests demand a deadlock. The 240 real hosts were not run again.

**In the simulator most of these cycles are not just late.** With 20 s to wait, every seed at 6 ms and at 12 ms still had a cycle that never ended as a deadlock: its members failed, timed out or still waited. The quickest took 6 s.
`no_cycle_outlasts_its_members_deadlines_after_a_rush` is expected to fail, and breaks 2 of 10. `many_cycles_are_broken_in_time_during_a_rush_on_processors_six_times_as_fast` passes with 12 of 20, so a detector that is silent in every rush is noticed.
