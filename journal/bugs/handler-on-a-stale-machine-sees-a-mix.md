# A handler on a rolled-back machine or an old copy of a host, or one that is called from there, can see half of a transaction

Found by the audit, which then excused it. Open.

## How it showed
Such a handler gets an old value from that machine and a newer one from elsewhere. Its transaction cannot commit, its owner is shown nothing, and `confirm` fails.

## The cause
The machine holds the same bits as one that was only paused, and runs a handler before it has asked its guardians.

## The fix
None was tried. A proof before each handler would add a round trip to every call.

## Tests
The audit's `no_handler_sees_a_mix` reports it when a scenario with rollbacks meets it, which is by chance. `a_handler_is_stopped_in_time_when_its_caller_is_rolled_back` is expected to fail.
