---
state: fixed
---
# A second of silence made a planned move close the service before its copy was done

Found by an independent check.

## How it showed
A store of 5 MB was moved to a standby on a link of 20 Mbit/s. In 2 of 11 runs the service ran nowhere for 7 and for 10 s, where the usual gap is 0.3 s. We have the logs of one: the standby took the service over long before it had the records.

## The cause
A standby claims a service if it has not heard from the serving host for a second. A host that is well refuses such a claim. But while an operator's move was catching up, that claim counted as planned, and so the host yielded.
The logs do not show the silence. We found that cause by reading, and the test shows it.

## The fix
A claim that is made because of a silence is never planned while the standby knows of a serving host. The command repeats its order, so the move goes on catching up.

## What it costs
If the serving host really hangs during a move, another standby may take over first. The service then moves twice.

## What is left
The import can still silence the standby for a second on such a link. In 2 of the 11 runs, calls to another store there aborted as `failure`, which [the guarantees](../../docs/guarantees.md) allow on a full network.

## Tests
`a_service_goes_on_if_its_host_is_not_heard_for_a_moment_while_a_move_catches_up`
