# How the SDK runs handlers and its socket

## The problem
An abort can arrive while a handler is running, and a connection can be lost while many are. Neither may leave a lock or
a write behind. And with 30 services on a host, each mostly idle, a wake-up costs more than the work that it is for.

## Handlers
| option (reasoned) | |
| --- | --- |
| a task for each call | Aborting a task on another thread takes effect some time later, so every server would need its own guard against a write that follows `end`. |
| let handlers finish, and fail their operations | Fine for the store. A server with its own state gets no help, and one that waits for its own lock never finishes. |
| **poll them inside the connection's future** | Chosen. `end` and a handler never overlap, a stopped handler takes no further step, and dropping the connection drops them all. One service uses one core. |

Each connection gets a new server or store, and its own `Link`. Whatever escapes from an old handler holds only the old,
closed one, so there is no epoch to check, or to forget to check.

A call whose future was dropped is still running, and `try_join!` drops futures as a matter of course. The daemon refuses
a commit or a reply until such calls return. So each call holds a permit until the *daemon* answers, and commit and reply
wait for all permits.

## Wake-ups
A turn reads once, runs everything, and writes once. The only timer runs while a lock wait is too young to report. An
idle service made no context switch in 2 s.

We expected three wake-ups of a server for each commit: Invoke, Prepare and End. `strace -c`, over 2,000 commits:

| | `epoll_wait` | reads | writes |
| --- | --- | --- | --- |
| Tokio's `UnixStream` | 9,980 | 5,987 | 4,000 |
| watched only for reading, as a pipe | 5,976 | 11,961 | 4,000 |
| and a short read counts as the last | 5,997 | 5,997 | 4,000 |

Tokio watches a socket for writing all the time, and the kernel reports room each time the daemon reads from it.

## `transact`
Its closure takes an owned `Caller` and returns a plain future. `async |txn: &Caller|` reads better, but stable Rust
cannot yet require that such a closure's future is `Send`, and web frameworks will need it to be.
