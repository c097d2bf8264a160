---
state: fixed
---
# A store answers nobody while it commits or aborts a large transaction

Found by an independent check.

**How it showed.** After a transaction of a million keys it was silent for 3 s, and after three million for 11 s.

**Cause.** It applied all writes, freed all locks and dropped all its notes in one step.

**Fix.** A transaction of more than a few thousand keys ends in slices of 8,192 steps, with a millisecond for other calls between them. It keeps its locks until its writes are all in. `store/machine/endings.rs` says how snapshots, heirs, bookmarks and checkpoints are kept from the half that is done. To lay the committed writes over the values at once would have freed the locks sooner, but every reader of the values would have had to know of that. The serial model found one fault in the first draft: a scan reads a page before it looks for locks, and so met a large value with half of its pieces.

In one run on a busy machine, a Python store took 2.8 s for a million keys, and the slowest read of another key meanwhile took 83 ms.

**Cost.** Such a transaction's own keys are free a little later. Two things still take one step: handing its locks to an heir, and keeping its old values for open snapshots, which their 256 MiB bound.

**Test.** `a_large_commit_takes_many_short_steps_between_which_others_are_served`, `an_heir_neither_reads_nor_frees_a_lock_before_its_predecessor_is_cleared_up`, and the serial model with slices of one and three steps.
