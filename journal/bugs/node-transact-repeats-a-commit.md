---
state: fixed
---
# The Node client's `transact` runs its work again after that work has committed

Found by an independent check.

**Cause.** It retried any transient error, even one that the work met after its own `commit`.

**Fix.** No retry follows a commit that is not known to have aborted.

**Test.** `loose_ends.mjs`.
