---
state: fixed
---
# An exception leaves Python's `with` block although what led to it was stale

Found by reading the code.

**Cause.** Only `transact` confirmed before it passed an exception on. So an owner that had [lost a lock](lost-lock-hides-an-earlier-commit.md) could raise "out of stock" from a view that could never commit.

**Fix.** The block confirms, and raises a `Transient` instead if that fails. `transact` now relies on that.

**Test.** `test_an_exception_leaves_a_block_only_once_its_reads_are_confirmed`.
