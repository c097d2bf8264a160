---
state: fixed
id: S3
---
# Any local user could freeze the daemon by passing it a socket

S3.
Found by the independent reviews of `7223469`.

## How it showed
A user with no rights sent a TCP socket with unsent data and `SO_LINGER` over the local socket. The event loop slept for as long as that user had chosen.

## The cause
Whoever drops the last reference to such a socket waits. The loop did, when it read the bytes that the socket came with, or closed a connection in which it waited.

## The fix
The listener turns `SO_PASSRIGHTS` off, so the kernel refuses the sender. Where the kernel lacks that option, `sessions/descriptors.rs` does this:
- Each read is preceded by a peek, which shows a descriptor without taking it. A connection that brings one is closed unread. Urgent bytes are kept in line, or a read would drop them unseen.
- Every connection is closed by one of eight other threads. A timer's signal interrupts each of those after a millisecond, so lingering sockets cannot tie them up.
- While 128 connections wait to be closed, none is accepted, so open files cannot run out. The listener is left for the process's exit to close.

A kernel before 6.9 also collects abandoned descriptors in whoever writes to any Unix socket, once 16,000 are in flight. That is from reading, was not tried, and is not the daemon's to prevent.

## What it costs
Nothing since Linux 6.16. Before that, one more system call and copy for each read of a local connection, which was not measured.

## Tests
`a_passed_socket_holds_nobody_up` and `nor_on_a_kernel_that_cannot_refuse_it`. The second hides the option with a seccomp filter; no older kernel was at hand. It also fails without the timer.
The first reproducer passes, with and without that filter.

## An independent check
With the option hidden, three processes of another user passed descriptors for ten seconds: inotify instances, whose close cannot be interrupted, files in memory, and sockets that held a hundred lingering ones each. The loop always answered within 16 ms. The inotify instances kept the closers behind, so that a new connection waited up to 0.8 s.
