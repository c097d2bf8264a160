# A rejection beside a parallel HTTP request is reported as `failure` with no fault, and `transact` repeats the work until its patience ends.

Found by an independent check. Open.

**Kind:** wrong answer. It takes plain use.

**Promise:** no abort says `failure` without a fault. `transact` passes on the work's own error, such as "out of stock", once what was read is confirmed.

**Steps:** the service and `post` are those of `docs/transports.md`. The owner makes two requests with `tokio::try_join!`, as the guide's first example does for calls. One answers 409 after 20 ms. The other, on the owner's host, takes 100 ms. The owner never hears of the 409. With a patience of 8 s the work ran 14 and 17 times, and ended as "aborted (failure): a request was carried out, and its response was lost".

**Repeats:** 2 of 2, in every try. With the slow service on another host, the one run gave the rejection: the confirmation then races that host's objection. **Control:** the same requests in turn give `rejected: 409` after one run.

**Cause:** `try_join!` drops the other request, whose `Recalling` (`crates/sdk/src/token.rs`) recalls its token without a receipt. The daemon aborts as `failure`. `Host::finish` (`owner/mod.rs`) then confirms, meets that abort, which the error itself has caused, and takes it for stale grounds. Python's `TaskGroup` with aiohttp did the same in its one run. By reading, so do handlers, `Door::join` and gRPC.
