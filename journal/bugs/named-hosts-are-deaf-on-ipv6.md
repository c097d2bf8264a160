---
state: fixed
---
# A host with a DNS name did not listen on IPv6 where `bindv6only` was set

Found by an independent check.

## How it showed
On machines with only IPv6 and `net.ipv6.bindv6only = 1`, each daemon listened on `0.0.0.0`, and none opened.

## The cause
The daemon took the machine's default for `IPV6_V6ONLY` as final.

## The fix
It turns that option off for its listener.

## Tests
`a_listener_on_every_address_takes_both_families_whatever_the_machines_default`.
