---
state: open
kind: delay
---
# Nothing holds back the callers of a server that is slow because of its own queue

Found by a reading of the tests that had changed.

## How it showed
A server's calls take as long as it has calls in hand. Of a crowd of 100 that want it, under 40 once began at a time. Now all do, and wait in its queue with whatever locks they hold elsewhere, until it has 256 MiB of calls or they time out. Nothing is lost.

## The cause
The old rule [held back all of a host's owners](slow-service-holds-back-all-owners.md), whichever server they wanted, and was removed. A request to begin does not say what it will call, so nothing took its place.

## Left to try
Bound the queue where the call arrives, as a lock does. That belongs with one window of admission in place of today's several controllers.

The one window did not do that, and the two tests leave no room for it. Both first have 40 transactions at the server at once, with 640 calls, for 30 rounds, and fail if one of those calls is held or refused. One then demands that all of a crowd of 100 begin, and the other that fewer than 40 of their calls arrive.
A bound at the server needs a test that allows it from the start. A call that a daemon holds back is also a wait that no detector sees, so it would have to be refused, and its retry put [in line](../lines.md).

## Tests
`a_server_with_a_long_queue_holds_back_its_own_callers` has the former load and limit, and is expected to fail. `a_slow_server_or_a_far_one_holds_nobody_back` must still pass.
