---
state: fixed
---
# A snapshot can show half of a transaction that follows two checkpoints

Found by an independent check, by reading.

**How it showed.** A store hears of two checkpoints of one chain while it pauses for a snapshot. The last heir writes in a second store, which names it, and asks to commit. It writes in the first only as it votes, with a lock that it has inherited. The snapshot has its write in the second store and not in the first.

**Cause.** The store followed only the first heir of each writer that the pause had found.

**Fix.** It follows the whole chain, so such a write ends the snapshot as `conflict`.

**Cost.** Nothing.

**Tests.** `an_heirs_heir_that_first_writes_as_it_votes_ends_the_snapshot_too`.
