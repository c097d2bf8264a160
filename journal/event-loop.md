# One event loop, and two threads for the disk

> **Partly superseded.** The loop stands. Forces now [go through io_uring](force-path.md) where that is allowed, and on SIGTERM a daemon
> [first finishes its work](../docs/reference.md#a-hosts-directory), so that a fleet can restart host by host.

## The problem
The core is one state machine, so something must feed it from some thirty local sockets, hundreds of links, a disk and
its timers. On our machines, waking another core costs about six times a switch on the same one, and a packet costs as
much CPU as an fsync. What matters is how many wake-ups and system calls a commit causes.

## Options
Reasoned, not raced against each other.

| | hand-overs from a socket to the core and back | what batches |
| --- | --- | --- |
| an async runtime: a task for each socket, channels to a task with the core | 2, across threads unless it has only one | whatever the scheduler happens to run first |
| **one loop over `mio`** | 0 | everything of one turn, by construction |
| one loop over io_uring, the disk included | 0, and none for the disk | system calls too |

io_uring is switched off in many containers, and would need a second path anyway. It can come later behind the same turn.

## The choice
A turn reads what is ready, hands it to the core, and writes once to each socket. Nothing waits for a batch to fill: an
idle host answers at once, and a busy one has longer turns, and so larger batches.

- **One read for each socket.** A short read means that the socket is drained, so there is no second call just to hear
  `EAGAIN`. A full read has the socket reported again, behind the others.
- **Room to write is watched only while there is none.** Otherwise each read by a service would wake the daemon.
- **A `timerfd`**, because `mio` rounds a timeout up to a whole millisecond, which is several fsyncs. It is set only when
  the next deadline moves closer.
- **Forces have a thread of their own**, or [by now](force-path.md) io_uring where it is allowed. Making a segment or reading records for a
  guardian happens on another.
- **No orderly shutdown.** A kill has to be safe anyway, and a second way to stop would be a second thing to test.
- **It listens only after recovery.** A refused connection tells a peer at once what a silent one would tell it late.
- **The table of open files is grown before any thread starts.** With a second thread, the calls that took a test program
  past 256, 512 and 1,024 open files stalled for 20, 32 and 24 ms. A daemon would have paid that on meeting a new peer.

## Idle
One host of 400, with 30 services attached and links to all 399 peers: 12.5 MB resident, of which 7.1 MB is the program
itself, and no CPU at all in 5 s, since no timer runs.
