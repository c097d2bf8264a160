---
state: fixed
---
# After a failover, the former host confirmed forces of records that the service never got

Found by an independent check.

## How it showed
A server wrote records outside transactions. Its host was paused, and a standby took over. The former host woke, and confirmed several more forces before it heard from the standby. Those records were lost. Stores were not affected.

## The cause
The host was elected again and forced the records in its own log, while it was still asking who had the service. Nothing tied the answer to a force to that question.

## The fix
A host confirms no force for a service while it claims that or stands by. If the claim succeeds with its own copy, the answers follow. Otherwise the process is closed, and they never come. After an election, forces of such a server wait one more round trip and force.

## Tests
`a_former_host_confirms_no_force_while_it_asks_who_has_the_service`.
