---
state: fixed
---
# A shielded task that waits for a cancelled one keeps its aborted transaction's locks for ever

Found by an independent check.

**Cause.** An abort waited without a limit for a shielded consumer, and had cancelled its producer. It also cancelled the tasks that a shielded one had started.

**Fix.** A shield covers those tasks too, and holds for 10 s.

**Cost.** Shielded work that takes longer is cancelled.

**Tests.** `test_a_shielded_task_keeps_no_locks_for_ever`, `test_what_a_handler_leaves_behind_does_not_outlive_its_abort`.
