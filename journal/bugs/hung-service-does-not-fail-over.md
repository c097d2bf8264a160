---
state: fixed
---
# A service whose process hung did not fail over

Found by an independent reading.

## The cause
A host counted as able while a process held the server's name.

## The fix
A process that works answers a call once it hears that the transaction has ended. If it owes such an answer, and gives none at all for 5 s, its host lets a standby take over. That needs no ping, and so works with every SDK. A server with volatile data stays, since it may be only slow and a failover would lose that data.

## What it costs
A handler that blocks its whole process for 5 s past a deadline causes a failover. Each reply adds to a counter.

## Tests
`a_service_whose_process_hangs_fails_over`, `a_service_stays_with_a_process_whose_call_waits_until_its_deadline` and `a_service_with_volatile_data_stays_with_a_process_that_may_be_only_slow`.
