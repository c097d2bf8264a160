# A store's call that appends to a key between its read and its `put` can overwrite a parallel call's update.

Found by an independent check. Open.

**Kind:** loses data.

**Promise:** If one call changes a key between a parallel call's read and write of that key, the transaction is vetoed.

**Steps:** A call reads a key with `get`. A parallel call of the transaction appends `b`. The first appends `a`, and then puts what it has read plus `a`. Both commit, and `b` is gone. By reading, `count`, `add` and then `put` do the same to a counter.

**Repeats:** 3 of 3.

**Control:** Without the first call's `append` it is vetoed.

**Cause:** `Overlaps::changed` in `crates/sdk/src/store/machine/overlaps.rs` keeps only the last call that changed a key. An `add` or `append` after a plain read is allowed, and takes that place, so `is_stale` no longer sees the other call's change.
