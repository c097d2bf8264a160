---
state: fixed
---
# A named store that is restarted at once stays away for its whole replay, although a standby has it in memory

Found by an independent check, on real processes.

## How it showed
A supervisor restarted the process of a store of 1 GB within `patience_ms`. The service was away for 8.7 s. Killing its whole host cost 0.01 s.

## The cause
A host with a starting process counted as able to serve. The watchdog sees only a start that stops reading.

## The fix
A host says that it is replaying once its service has taken no calls for 250 ms. A standby that has caught up then claims, and the host gives way. [The journal](../large-stores.md) has the options.

## What it costs
The former host, and each other standby, then copies the whole service again.

## Tests
`a_standby_that_has_caught_up_takes_over_from_a_process_that_is_still_replaying`, and the three stories after it, in which no standby may take over.
