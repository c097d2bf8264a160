---
state: fixed
---
# A handler on a host that has not heard of its service's failover can read old values

Found by reading, and then played in a test.

## How it showed
A host was cut off, a standby took over and committed, and the former host still ran a handler for a local owner. The owner was shown nothing, and `confirm` failed.

## The cause
The former host holds the same bits as one that was paused for a moment, and it ran a call before it asked its guardians.

## The fix
A call to a service with standbys now waits until its host has had an entry proved that it logged after the call came. A standby takes over only once that host has yielded, or its group has begun a new term, in which it gets nothing proved.
So no handler runs for a call that came after a standby's commit. A lease would be cheaper, but would make an answer depend on clocks.

## What it costs
One round trip to the guardians for each call of such a service, or a force after 10 idle seconds. Calls that come together share it.

## Tests
`a_former_host_runs_no_handler_after_a_standby_has_committed`. A handler that was already running gets no newer value, and its owner is shown nothing: `a_handler_on_a_former_host_gets_no_value_that_is_newer_than_its_own` and `a_former_host_shows_its_own_callers_neither_a_reply_nor_a_veto`.
