# After a daemon's crash in a Python checkpoint, the next step has the committed step's id, so `resolve` calls work committed that never ran

Found by an independent check. Open.

**Kind:** wrong answer, by which a job loses a step. It takes one crash of the owner's daemon.

**Promise:** the heir of a checkpoint has a new id. "Save the id before each checkpoint, and `resolve` can tell after a crash how far you got" (docs/long-work.md). `resolve` gives the true outcome of a saved id.

**Steps:** a job in a `with` block saves `str(tx.id)` with its step's number, makes that step's call, and checkpoints, again and again. Kill its daemon and start it again. Step 5 raises `Failure('its locks were lost after its last checkpoint')`. `resolve` gives `True` for the id that step 5 saved, but the store has only 4 steps. A job that resumes from that answer skips step 5.

**Repeated:** 3 of 3 runs, within 1, 1 and 7 crashes. A load under faults met it three times too. **Control:** if the job only fails by itself, `resolve` is right 25 times of 25.

**Cause:** `checkpoint` in `clients/python/src/amalgam/_transaction.py` now returns normally if the commit has succeeded but no heir came. It leaves `self.id` as it was, so the dead heir goes by the id of a transaction that has committed. The fix for a checkpoint that raised `Aborted` after committing brought this in. The heir needs an id that `resolve` never calls committed, or reading `id` must raise that `Failure`.
