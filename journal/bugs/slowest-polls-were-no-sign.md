---
state: fixed
---
# A network so full that polls took a second started no slow start

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
Six hosts under leases stayed down for good after a cut, on some seeds of `sim-load --hosts 6 --services 2 --hottest-rate 5 --rate 100 --seconds 36 --packets 4000 --fault cut@3s+4s:0-2`.

## The cause
The sign must show in three rounds of eight, and a host times one poll at a time. Once each took over 700 ms there were too few of them, so a host that had missed the moment never shed its load.

## The fix
The second slow poll in a row counts for every round that it took. One alone may be a stall, and still counts once.

## Tests
`so_are_polls_that_take_many_rounds_each_but_not_one_alone`, and `so_do_smaller_fleets_and_those_with_leases_or_without_guardians`, which failed when a change moved its seed. Of eight seeds of the command above, seven are back at their load by the 30th second, and one takes about 40 s.

## An independent check
The slow start does begin, whereas 094eee6 stayed down on all eight seeds. But once another change had moved them, four of the eight took 40 s or more, since [the rate grew back between the polls](slow-start-grew-between-slow-polls.md).
