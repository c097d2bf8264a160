# The retry of a blocking Python owner commits the lost update of its one greenlet or thread

Found by an independent check of [a fix](owner-and-child-are-vetoed-for-good.md), which had caused it for greenlets. Fixed.

**Cause.** Only the overlap of their calls showed the race in the first try, and turns can remove that. Nothing says who has started a greenlet or a plain thread, so it counted as a step of the owner's.

**Fix.** In the retry, the owner and the jobs that it has submitted carry a number that all other threads and greenlets lack.

**Cost.** Such a retry is vetoed if the owner looks at a key, awaits a thread that changes it, and then changes it too.

**Test.** `test_the_retry_of_a_blocking_owner_loses_no_update_of_a_thread_beside_it`.
