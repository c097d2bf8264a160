# The gateway aborts a transaction as `failure` for equal calls that are made one after the other, if other calls run beside them.

Found by an independent check. Open.

**Kind.** Other.

**Promise.** A client works with later releases, and `failure` means a fault. The manual asks for `amalgam-request` only of equal requests in parallel.

**Steps.** The example Node client of `f5844a5e` runs two loops under `Promise.all`, one for each of two hosts. Each awaits `add tea 1` ten times, so no two equal requests are ever under way together. Every try aborts with "a request came twice", until its patience ends.

**Repeats.** 2 of 2 runs, with about 200 tries in each.

**Control.** With a different amount in each call it commits at the first try. So does the same program under `f5844a5e`.

**Cause.** `History::begin` takes an answer for heard only if the client's count has since been exactly the gateway's. While another call is under way, the client's count is often one behind.
