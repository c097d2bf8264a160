---
state: fixed
---
# One call's `SET CONSTRAINTS ALL IMMEDIATE` outlives its `COMMIT`, and fails another client's sound call.

Found by an independent check.

**Kind:** other.

**Promise:** All state of a proxy's client but its settings ends with its transaction, and deferred constraints are checked when the owner asks to commit.

**Steps:** Call 1 says `SET CONSTRAINTS ALL IMMEDIATE`, to hear of errors before it responds, and commits. Call 2, on another connection, inserts a child and then its parent, under a foreign key that is `INITIALLY DEFERRED`. It fails with 23503, and the transaction is vetoed.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it leaves that statement out. That passes.

**Cause:** `Locking::apply` resets settings, cursors and sequences for a new call, but not the constraints' modes.

**Fix:** After such a call, the next defers again all constraints that are initially deferred.

**Test:** `a_call_does_not_inherit_immediate_constraints`.
