---
state: fixed
---
# After the last resort, a named service lost its new commits at its next restart

Found by an independent check, on real processes.

## How it showed
The log with a service's newest copy was lost and founded anew. The service opened again, empty or from an old copy, while a former standby was paused, and it committed. At the next restart it began empty again, or went back to that standby's copy.

## The cause
A claim waits only for the hosts on the map's list, and on that of the newest copy which it hears of. The copy that led to the former standby was lost. So the new copy got a lower number than that standby's, which a later claim heard.

## The fix
Once a log of one of its hosts has been lost, a service's claims wait for every host that has ever been on its list, unless that was removed. A copy that begins empty also [skips numbers](removed-hosts-copy-outranks-the-new-one.md).

## What it costs
From then on that service does not open or fail over while the group of a former standby has no majority.

## Tests
`a_former_standby_that_is_silent_after_the_last_resort_takes_no_later_commit_back`.
