---
state: fixed
---
# A host that was added while the service was down was called ready

Found by an independent check.

## How it showed
`service move` to it waited out its timeout.

## The cause
Only a serving host changes the list that counts, and the claim gave up in silence.

## The fix
The list cannot change while the newest copy is out of reach. A claim that finds itself unlisted says so.

## What it costs
Nothing.

## Tests
`a_move_to_a_new_host_is_refused_while_all_hosts_of_the_service_are_dead`.
