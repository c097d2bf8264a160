---
state: fixed
---
# After `fleet refound` has lost a named service's newest copy, the service opens by itself with an older one if another host has kept that

Found by an independent check, on real processes.

## How it showed
A service failed over because its process had ended, so its former host kept a copy. All disks of the new host's log were lost, and `refound --accept-data-loss` founded it anew. The service opened with the old copy, and no command said so.

## The cause
A claim takes the highest whole copy. A host that has lost the next one answers as one that never had any.

## The fix
A claim opens no copy once the log of any host that the service has had was founded anew after the operator's last consent. `amalgam service move
--accept-data-loss` gives that consent. It is the rule that already covered [the case with no copy at all](last-resort-opens-a-service-empty.md).

## What it costs
A claim cannot tell whether the last resort came before the copy last served. So a last resort on a mere standby also holds the service's next
start or failover back. That is a wait and no wrong answer, and it follows a command that has already accepted a loss. `refound` and `fleet show` name each
such service, and the consent can be given at once, while it still runs.

The other design had the serving host log how many changes its map has whenever a candidate is founded anew. It would spare that one command, at the price of a
new record and a new rule, so it was not built.

## Tests
`a_superseded_copy_stays_closed_after_the_last_resort`, which was an expected failure, and `a_service_that_has_run_through_a_last_resort_fails_over_once_the_operator_has_consented`.
