# In a half upgraded fleet, a store's call back to itself through a host of 0.2.0 waits a second, and is vetoed

Found by an independent check. Open.

Kind: other (sound work is refused, with a reason that is false and is not retried). The fix that keeps parallel calls serializable caused it: the build before it commits.

## The promise
Hosts upgrade one at a time while services run, and any host can go back. A nested call is part of its caller. Neither the manual nor the changelog says to upgrade the SDK last.

## How it shows
1. Host 0 runs the new daemon, and a store of the new SDK. Host 1 still runs 0.2.0, or has gone back to it.
2. The store's handler puts an order, and awaits a call to host 1. That handler calls the store back, which marks the order as paid.
3. The first handler reads the order again.

After a second the owner gets `Vetoed('its parallel calls fit no serial order ...')`, although no two calls were parallel. It repeated in all 5 tries. Without step 3 it commits, but every such transaction holds its locks for a second more.
It also happens if the store's own daemon is of 0.2.0. With hosts 0 and 1 upgraded, it commits in 0.04 s.

## The cause
A daemon of 0.2.0 drops `Call.lineage`, and never sets `Invoke.parent`. The store takes a missing parent as proof that the call is parallel, and cannot tell "none" from "unknown".
The daemon could say when lineage is complete (protocol 11 is active), and the store could keep the earlier rule until then.
