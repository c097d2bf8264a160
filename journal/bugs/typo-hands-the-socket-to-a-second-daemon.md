---
state: fixed
---
# A mistake in a host's config let a second daemon take its socket

Found by an independent check.

## How it showed
Two configs named one socket. The first host was down because of a typo in its config, and the second daemon started. Committed data then read as absent.

## The cause
[The check](second-daemon-steals-the-socket.md) took a config that did not load for one that was gone.

## The fix
Only a config that no longer exists gives the socket up. The lock's file also holds its own path, so a copy of a host's directory claims nothing.

## Tests
`a_second_daemon_cannot_take_a_hosts_socket_whether_that_is_up_or_down`.
