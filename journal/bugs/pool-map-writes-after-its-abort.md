---
state: fixed
---
# Work that a Python handler gives to `ThreadPoolExecutor.map` outlives its abort

Found by an independent check.

**Cause.** `map` calls `submit`, so the job counted as a library's own.

**Fix.** A job belongs to whoever has called the pool.

**Test.** `test_what_a_handler_leaves_behind_does_not_outlive_its_abort`.
