# One store for Rust and Python

## The problem
Python had a store and a lock table of its own. Counters, scans, idempotent requests and events would each have been written twice, with their recovery. It also reached only about a third of the Rust store's rate.

## Options
`cargo bench --bench store`: 256 clients read and update unevenly chosen keys, on four hosts that share six cores of a crowded machine. The runs alternate, and each sum is checked.

| option | commits a second | of the Rust store's, in the same round | Python's CPU for each |
| --- | --- | --- | --- |
| the store in Python | 5,865, 8,713, 7,055 | 29%, 45%, 29% | 88 to 100 µs |
| a stateless Python server that calls a Rust store for each operation | 5,109, 2,845, 2,735 | 23%, 13%, 17% | 116 to 156 µs |
| **bindings to the Rust store's state machine** | 16,445, 10,405, 10,881 | 75%, 49%, 67% | 37 to 42 µs |

The store server loses because a call costs Python more than a whole operation did. Batches would not help a handler that reads before it writes. It stays in the benchmark.

Binding the whole SDK, with Tokio in a thread, was not built. Each call would cross threads twice, and forks, gevent and cancellation would need solving again.
The state machine does no I/O, so Python keeps its socket and its tasks. Rust reads the frames, and an `End` for a transaction with no running handler never reaches Python.

With no socket, a call takes 22 to 26 µs. That is spread over the task, the `Call` and the coroutines, with no peak to remove.

The price is that building the package needs Rust. From its source archive, outside the repository, that took 47 s.

## Old records
The two formats cannot be told apart by parsing. So each new record begins with four bytes that no old one can, and old ones are converted as they are read. Nothing is rewritten, so a crash cannot interrupt the migration,
and a transaction may be in doubt across it. The test's records were written by the package of a3d0c0d2 on a running cluster.
