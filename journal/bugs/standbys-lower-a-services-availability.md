---
state: open
kind: hang
---
# A service with standbys opens only while the log of every listed host has a majority, even after a plain restart

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A claim needs an answer from every group that may hold a later copy. See [failover](../../docs/failover.md).

## Tests
`a_service_opens_after_a_restart_although_the_group_of_an_unused_standby_is_dead` is expected to fail. The service is still closed 10 s after its daemon's restart, and opens with its commit once that group is back.
It opens in time if the dead host is not on its list.
