---
state: fixed
---
# A handler's pool job could outlive its abort if an owner began later in the same Python process

Found by the test suite, before any release had it.

**Cause.** Owners and servers each wrap `ThreadPoolExecutor.submit`. If the owner's wrapper came second, the server took it for a library that had submitted the job for itself, and did not wait for that job.

**Fix.** The server looks past both wrappers.

**Test.** `test_a_job_is_awaited_although_an_owner_has_begun_after_the_server`.

**Since then** owners wrap no pool, so the test is gone.
