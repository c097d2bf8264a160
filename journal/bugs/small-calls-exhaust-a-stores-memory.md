---
state: fixed
---
# Many small calls for a large value exhaust a server's memory

Found by an independent check.

**How it showed.** 3,000 reads of 500 kB grew a server to 4,600 MiB.

**Cause.** It ran every call that had arrived, and queued the replies without a bound.

**Fix.** Handlers neither start nor go on after a lock while 8 MiB are unsent, in Rust and in Python.

**Cost.** A few more uncontended locks for each call. It was not timed.

**Test.** `a_server_makes_replies_no_faster_than_its_daemon_reads_them`, `a_store_makes_replies_no_faster_than_it_can_send_them`.
