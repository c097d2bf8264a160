# The Node client's `transact` runs its work again after that work has committed, so it takes effect twice.

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** At most one run of `transact` takes effect.

**Steps:** The work adds 1 tea and calls `txn.commit()`, which this client allows. It then runs a second transaction by hand, which times out. `transact` takes that error for a reason to retry, and the store has 2 tea.

**Repeats:** 3 of 3.

**Control:** If the second transaction does not time out, the store has 1.

**Cause:** In `examples/node/gateway.mjs`, `attempt` passes on any error once `hasAskedToCommit` is set, and the loop of `transact` retries whatever has `retry` or is `unavailable`. The Go client refuses `commit` under `Transact`.
