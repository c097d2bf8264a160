---
state: fixed
---
# A Rust client that gives an HTTP response up between its head and its body aborts nothing, so its retry commits the request twice.

Found by an independent check.

**Kind:** wrong answer. It takes an ordinary fault: a connection that stalls, and a client with a timeout.

**Promise:** an HTTP request takes effect once or not at all. By `docs/transports.md`, a transaction aborts as `failure` if "the handler started, and its response is lost or abandoned". `Carry::new` says that retries belong outside of it.

**Steps:** the service and `post` are those of `docs/transports.md`. The owner wraps `post` in `tokio::time::timeout`, and sends it again if that passes. A relay holds the first response for 2 s after its head. One deposit of 10 commits 20.

**Repeats:** 3 of 3. **Control:** if the same stall comes just before the head, the transaction aborts, `transact` retries, and the balance is 10. The client cannot tell the two apart.

**Cause:** `Drop for CarriedBody`, in `crates/tower/src/body.rs`, dooms the transaction only if `awaits_status`, which is for gRPC. A plain body that was polled, was pending, and is then dropped is not counted as lost. Any timeout or `select!` around the request and its body does that. This is not the known case in which the commit has already been sent, nor the Python one.

**Fix and test:** those of [a lost body](lost-body-commits-twice.md).
