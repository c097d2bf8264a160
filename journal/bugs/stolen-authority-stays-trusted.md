---
state: fixed
---
# A stolen authority's key stayed good while any host was down

Found by an independent reading.

## How it showed
After `rotate --authority`, a certificate that the old key had just signed was let in.

## The cause
The down host had a certificate of the old authority, so that authority was not retired.

## The fix
It is retired at once. The decree spares the certificates of the hosts that were missed, by their SHA-256, which the operator's directory notes at each command. If it has no note, the command refuses.

Retiring with no exception would be simpler, but a routine rotation would then shut out every host that is down.

## What it costs
A host of the previous release spares none, so the old key stays good while one runs and a host is down. A host that alone holds a decree of the old authority must be replaced.

## Tests
`the_old_key_makes_no_good_certificate_while_a_host_is_down`.
