---
state: fixed
---
# The backlog of a jam filled the network again, just as the slow start ended

New.
Found in simulation.

## How it showed
Six simulated hosts with leases, on a network that their load nearly fills, recovered from a cut and collapsed again 20 s after it. That happened with 9 seeds of 16, so any change to `core` could flip the test that plays one of them.

## The cause
While the limit held the backlog, nobody waited for the slow start. So its rate grew to ten times what began, and then it ended. The limit, which sees little of a network's queues, then let the backlog in.
A host whose slow start was still on needed 2 s of cuts before the first one held anything back.

## The fix
A slow start does not end while there is a backlog, for up to 30 s after its last sign. A cut starts from what really begins, or from the demand if that is more. With both, no seed of the 16 collapses again; with the second alone, the same nine do.

## What it costs
After a jam, a host pings, asks and sweeps at the slower pace for up to 30 s, if its backlog lasts so long.

## Tests
`the_backlog_of_a_jam_does_not_fill_the_network_again`, `it_outlasts_a_backlog_that_something_else_holds_but_not_for_ever` and `the_first_queue_holds_work_back_however_far_the_rate_has_outgrown_its_use`.

## An independent check
Six hosts with the defaults were cut apart on a network of 7,000 packets a second, with ten seeds and loads of 100 and 130 a second. Each of the twenty runs had 532 to 583 commits in its last 6 s, so none had stayed down.
