# A `Standard` server is told that a transaction aborted although its owner was told that it committed

Found by an independent check. Open.

**Kind:** wrong answer, after an ordinary fault. No recoverable data is lost.

**Promise:** guide.md: a `Standard` server hears the end "with the decision", and is for one that "wants to know the outcome". `End.committed` is false for a commit only for immediate servers and read-only offers. And pausing a node "may cost time, but never a right answer". guarantees.md does leave one-phase servers out of the five promises.

**Steps:** An owner on host 0 calls a stateless server on host 1, which calls a `Standard` server on host 2. No two-phase server writes. Host 1's daemon is paused for 1.5 s, and the owner commits. It hears "committed". The `Standard` server's `end` gets `committed=False`.

**Repeats:** every run, 2 of 2.

**Control:** without the pause the server hears "committed". So it does with the pause, if the transaction also writes to a store.

**Cause:** `decide` in `crates/core/src/txn/branch/commit.rs` logs no decision if the strongest vote is read-only, even though a ballot has `needs_outcome`. The root then forgets the transaction. Host 2 misses the Commit, which goes by way of host 1, and asks. `Table::outcome` in `txn/table.rs` answers "aborted" for any issued id that is neither running nor logged. That is also why `outcome` calls a committed reader aborted, but here a participant acts on it, with no question by any user.
