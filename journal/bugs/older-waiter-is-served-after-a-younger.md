# A lock serves waiters that are older than the head of its queue in order of arrival, so the oldest can come last

Found by an independent check. Open.

**Kind:** other. It costs time, and no answer.

**Promise:** architecture.md, "At a lock": "Transactions that block others go first, and then the oldest." A retry keeps its age for the sake of that rule.

**Steps:** One transaction holds a key of a store. Three others begin 0.2 s apart, and block nobody. They ask for the key in the order youngest, middle, oldest. The holder commits. They are served youngest, middle, oldest.

**Repeats:** every run, 2 of 2.

**Control:** if they ask in the order oldest, youngest, middle, they are served oldest, middle, youngest.

**Cause:** `enqueue` in `crates/sdk/src/locks/lock.rs` raises a newcomer's turn to `least_turn`, so that nobody passes the head. That much is meant, though no page says so. But all waiters older than the head then have the same turn, and `Place` breaks the tie by the claim's id and not by age. So whenever a fresh transaction is at the head, retries behind it lose the order of their ages.
