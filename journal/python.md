# The Python package

## The problem
A second language must keep the same rules as the Rust SDK: never bill twice, never take a lock after an abort, never
confirm a wait that has ended. Python has neither `Drop` nor futures that can simply be forgotten.

## Retries
A `with` block cannot run itself again.

| option (reasoned) | |
| --- | --- |
| `for attempt in host.attempts(): with attempt as tx:` | It reads best, and is unsafe. After a `return` or `break` inside the block, the commit runs and may fail, and the loop that should retry has been left. Staying silent tells the caller that it committed; raising gives up the retry, and the block cannot tell which case it is in. |
| **a function, passed to `transact` or decorated** | Chosen. Its value is returned only after the commit. |

A plain `with` block resolves an unknown outcome too, where Rust's `commit` leaves that to its caller. A script that wraps
the block in its own `except` and loop would otherwise bill twice. Nothing is retried once it has asked for a checkpoint
or a hand-over.

## Two faces
| option (reasoned) | |
| --- | --- |
| bind the Rust SDK | No second implementation, but installing needs a Rust compiler, and nobody would have tried the protocol's page. |
| logic without I/O, and two drivers | No thread. But threads that share a connection need a reader anyway, and deadlines, reconnection and cancellation would be written twice. |
| **asyncio, with a loop in a thread for those who block** | Chosen. The blocking face only forwards. |

It costs CPU. For a transaction of one call to a Python store, in three runs on a busy machine:

| | the owner's CPU | the store's |
| --- | --- | --- |
| asyncio, one at a time | 0.43 to 0.65 ms | 0.33 to 0.41 ms |
| blocking, one at a time | 1.2 ms | 0.39 to 0.49 ms |
| asyncio, 50 at a time (2,400 to 4,800 a second) | 0.13 to 0.14 ms | 0.06 to 0.10 ms |

Servers are asyncio only. A thread cannot be stopped when its transaction aborts.

## Handlers
Rust drops an aborted handler. Python can only ask it to stop, and a bare `except` or a stray task goes on. So `End` also
shuts the handler's `Call`, and every lock, read, write and call checks that first. For the same reason an `Invoke` that
answers a token goes to the server at once and not through a future: its `End` may be in the same read.

The lock table is about a quarter the size of Rust's. Queues are first come, first served, and it sheds no work. 50 cycles between a Python
and a Rust store were broken in 7 ms at the median, and 21 at most. A checkpoint copies the dictionary in one step, which
is simpler than a cursor, and pauses a large store for that long.

## Messages
Generating them at install needs a compiler, and writing them by hand needs a codec of our own. They are generated and
checked in. The test does not ask that they equal the `.proto` files, but that those have gained only optional things. So
the copy is also the record of what version 1 promised. Its price is a recent `protobuf`. The local protocol shared its
version number with the daemons' own, so that a change between daemons would have locked out every client. They are two now.

## What the page lacked
`docs/protocol.md` said nothing of what to retry, of an owner's own deadline, of how waits are reported and confirmed, of
a `Prepare` for a transaction that the server has let go, or of versions. We took those from the Rust SDK and the daemon,
so the package is not a clean trial of the page. It has them now.

## Do the tests fail?
The tests passed almost at once, so we planted 20 bugs by hand. They caught 17. The other three have tests now: a commit
asked for after the deadline, a 500 without its receipt, and a checkpoint that lets an old chunk bring back a deleted key.
