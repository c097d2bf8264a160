---
state: fixed
---
# A service that kept dying on two hosts never reached its sound standby

Found by an independent check, on real processes.

## How it showed
The program died at each call on the first two hosts of its list. In 60 s each of those opened it 21 times, and the third never.

## The cause
Standbys went by the list's order alone, so a host that had just been relieved was ahead of the third again.

## The fix
A host that gives the service up because it cannot serve goes last, until the service has moved often enough for all others to have had a turn. It counts by the copies' numbers, so a slow round needs no clock.

## What it costs
If that host is the only standby with a process, it takes over later: by 200 ms, and as much again for each other standby whose host runs. A restart of its daemon forgets the failure.

## Tests
`a_service_that_keeps_dying_on_two_hosts_reaches_the_third`.
