---
state: fixed
---
# The service's user on a former standby could read the live store

Found by an independent check, on real processes.

## How it showed
`amalgam store get` on that host printed a value that was written after it had left the list.

## The cause
The guard trusts a holder of a name for calls to its own host, and such a call is forwarded to wherever the service runs. A waiting process there also went on following the records.

## The fix
The guard trusts it only while the host is on the list, and a host follows only a copy that lists it.

## What it costs
A host that has left the list no longer drops its old copy by following.

## Tests
`the_user_of_a_host_that_has_left_a_services_list_reads_nothing`.
