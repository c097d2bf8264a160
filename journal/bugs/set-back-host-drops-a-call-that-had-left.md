---
state: fixed
---
# A machine that was set back could take a call that had left for one that never did, and a handler was then shown a mix

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A snapshot held a call that waited for its pledge. The call left, the machine was reverted, and this time the transaction aborted first. The abort was called final while the call's handler was at work, and a writer could commit beside it.

## The cause
A host dropped the waiting calls of a branch that had aborted, and counted them as over. But the pledge is the same in both histories, so nothing gives the second one away. A pledge binds a host to *send* its message.

## The fix
If the host waits to hear that such a call is over, the call leaves after all, with the abort right behind it. Only the callee says that it is over. Otherwise an era has seen to it, and the call is dropped as before.

## What it costs
The replies that wait for such an abort to be final wait for one more round trip and a force at the callee.

## Tests
`a_call_that_waits_for_its_pledge_is_not_taken_for_one_that_never_left` fails without the fix. `an_abort_that_overtakes_the_pledge_of_a_call_starts_no_era` shows that the usual case starts no era and troubles no server.

## An independent check
By reading, the call is dropped only where every host that has vouched starts an era, or where the votes were already being collected. Nothing was found.
