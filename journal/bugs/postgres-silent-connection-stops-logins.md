---
state: fixed
---
# One connection that a firewall had forgotten stopped all logins to the proxy

Found by an independent check.

## How it showed
PostgreSQL took new connections, but each login waited 5 s and failed, for as long as the kernel kept the old one.

## The cause
Logins use the adapter's own connection, and only some of its users dropped it after a timeout.

## The fix
All who serve a client now use it through one method, which does.

## What it costs
Nothing.

## Tests
`logins_go_on_although_the_proxys_own_connection_is_silent`.
