# A cycle can stand for over 3 s while a rush swamps the processors of a wide fleet

H1. Open.

## How it showed
When 240 hosts share two cores and are offered ten times what they can commit, a cycle may stand for up to 9 s. Decisions stay in time, and most late cycles close in the first seconds of the rush.

## The cause
A cycle takes about ten round trips to find and confirm, and they then take hundreds of milliseconds each. The slow start needs most of a second to begin, and what has begun by then must be worked off.

## The fix
Fewer sweeps, fewer dials and the slow start took the late cycles of one run from nine to three. Left to try: begin with a slow start whenever the demand leaps, and let a daemon read the detectors' letters before other input.

## Tests
`cycles_are_broken_in_time_during_a_rush_that_swamps_the_processors` is expected to fail, and does with each of its eight seeds.

It first had one seed, and processors twice as fast. That case stopped failing, probably since [a first start now takes the census](bug-first-disks-revive-an-ended-epoch.md) and hosts have met before the rush. It stays, with eight seeds, as
`cycles_are_broken_in_time_during_a_rush_on_processors_twice_as_fast`, which must pass. The 240 real hosts were not run again.
