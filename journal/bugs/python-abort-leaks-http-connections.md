---
state: fixed
---
# Aborts used up the connections of an asynchronous HTTP client

New.

Found by an independent tester of the clients, on real processes.

## How it showed
Eight owners shared an `httpx.AsyncClient`, and some of their transactions deadlocked. About one victim in eight left its connection in the pool for good. After some 800 deadlocks no request got through.

## The cause
An abort cancelled the request at once. The server answers at that very moment, so the cancellation often came as the client was giving its connection back, which httpcore does not survive.

## The fix
The abort is still raised at once, but the request gets a second to end by itself before it is cancelled. Its token has been recalled, so it can do no more in the transaction.
A cancellation gives the request the same second. A second tester had shown that connections were still lost without that, since an abort cancels a handler, and a task group the other requests, at that same moment.

## What it costs
A request that is not answered keeps its connection for a second longer. One whose answer comes just as that second ends can still meet the client's weakness.

## Tests
`test_an_abort_lets_a_client_take_its_response_before_it_is_cancelled` and `test_so_does_a_cancellation`. The first reproducer lost no connection in 429 deadlocks. The second lost none from handlers in 69 deadlocks, and one from task groups in 725 aborts on a very busy machine. Why that one was lost was not shown.

## An independent check
On real processes, the first reproducer's owners lost no connection in 1,122 deadlocks. But as of 45925e8c a handler that makes the same requests lost 10 in 775, and an owner that makes them in a `TaskGroup` lost 7 in 619 aborts.
By reading, the SDK cancels the handler on an abort, and the group cancels its other tasks. Both pass for the application's cancellation, which gets no time.

Another tester has checked the second fix on real processes. Handlers lost no connection in 90 deadlocks. Task groups met no abort in that run, so it shows nothing of them.
Owners that cancelled 1,346 of 5,166 requests at random moments, and then tried to commit, lost none either. Just the answered requests of committed transactions took effect, and each whole.
