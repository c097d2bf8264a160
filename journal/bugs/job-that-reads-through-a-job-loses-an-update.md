---
state: fixed
---
# Parallel parts of a blocking Python owner can lose an update if each reads through a job of a thread pool

Found by an independent check.

**How it shows.** Two jobs, or the owner beside one, each read a key by `pool.submit(get).result()` and then write it. Both commit the same value. And a job that looks at a key, awaits a job of its own that changes it, and then changes it too, is vetoed although nothing is parallel.

**Cause.** [Only an owner's jobs inherit numbers](blocking-owner-loses-its-jobs-update.md), and the owner takes a new one only when it calls, not when it submits.

**Fix.** Each job is [a flow](../flows.md), whoever has submitted it, and may not change what another has read.

**Test.** `test_jobs_that_read_through_jobs_of_their_own_lose_no_update`.
