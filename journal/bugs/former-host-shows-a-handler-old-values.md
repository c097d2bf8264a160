# A handler on a host that has not heard of its service's failover can read old values

Found by reading, and then played in a test. Open.

## How it showed
A host is cut off, a standby takes over and commits, and the former host still runs a handler for a local owner. The owner is shown nothing, and `confirm` fails.
The manual also allowed such a handler a mix. That does not happen: neither the simulator's judge nor the audit's excuses one after a failover, and each way in which an old value could meet a new one is stopped by the news of the takeover.

## The cause
The former host holds the same bits as one that was paused for a moment, and it runs a call before it asks its guardians.

## What was tried
Nothing was built. A proof before each call would add a round trip to all calls of named services. A lease would make an answer depend on clocks.

## Tests
`a_former_host_runs_no_handler_after_a_standby_has_committed` is expected to fail. `a_handler_on_a_former_host_gets_no_value_that_is_newer_than_its_own` and `a_former_host_runs_no_handler_for_a_caller_that_knows_of_the_takeover` pass.
