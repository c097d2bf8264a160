---
state: fixed
---
# A second daemon took the socket of a running one, so that processes reached the wrong cluster

Found by an independent check.

## How it showed
Two configs named one socket. Owners and a restarted store reached the second daemon with no error. Committed data read as absent, and new commits went to the wrong log.

## The cause
A daemon deleted whatever socket it found at its path, taking it for that of its own last run.

## The fix
A daemon locks `socket.lock` beside the socket before it recovers, and writes the path of its config there. It refuses to start if the lock is taken, if something listens at the socket, or if the file names another config that still has this socket and another log.
A lock alone would not do: a supervisor keeps starting the refused daemon, which would get the socket at the first restart of the true one. A refusal takes a second, since a killed daemon may still be closing its files.

## Tests
`a_second_daemon_cannot_take_a_hosts_socket_whether_that_is_up_or_down`.
