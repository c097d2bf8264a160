---
state: fixed
---
# Before Linux 6.16, a client could freeze its daemon by passing it a socket that lingers

Found by an independent check.

## How it showed
After some hundreds of passed sockets, the event loop stood still for as long as the sender liked. `nor_on_a_kernel_that_cannot_refuse_it` failed now and then for the same reason.

## The cause
A connection went to a closing thread while epoll still watched it. `epoll_wait` holds a reference to each ready file for a moment. If the closing thread let go just then, the last close, and with it the linger, fell to the event loop.

## The fix
The one function through which connections are closed takes them out of epoll first. That costs one system call for each connection, on those kernels only.

## Tests
`the_event_loop_never_touches_a_socket_that_waits_for_a_closer` does not depend on the race.
