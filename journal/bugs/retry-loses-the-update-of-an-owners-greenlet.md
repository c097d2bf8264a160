---
state: fixed
---
# The retry of a blocking Python owner commits the lost update of its one greenlet or thread

Found by an independent check of [a fix](owner-and-child-are-vetoed-for-good.md), which had caused it for greenlets.

**Cause.** Only the overlap of their calls showed the race in the first try, and turns can remove that. Nothing says who has started a greenlet or a plain thread, so it counted as a step of the owner's.

**Fix.** In the retry, the owner and the jobs that it has submitted carry a number that greenlets lack, as do the threads that were alive at a call of the owner's. At first all plain threads lacked it, which vetoed an owner that looks at a key before it starts them.

**Cost.** Such a retry is vetoed if the owner looks at a key, awaits a greenlet or an older thread that changes it, and then changes it too.

**Tests.** `test_the_retry_of_a_blocking_owner_loses_no_update_of_a_thread_beside_it`, `test_the_retry_lets_a_blocking_owner_look_before_it_starts_its_threads`.
