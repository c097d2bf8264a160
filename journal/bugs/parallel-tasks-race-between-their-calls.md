# Parallel tasks of one transaction can lose an update if each reads by one call and writes by another

Found by reading the code. Open.

Two tasks of one owner or handler send read, read, write, write. So does one task that reads twice and then rightly writes twice. No daemon or store can tell these apart. Read and write in one call.

Parallel handlers [are told apart](parallel-calls-lose-an-update-one-hop-away.md), but only for a key that one has read by its name and then overwrites. Their scans, and rules across two keys, are not checked between calls. No fix was built for those.

`test_an_owners_parallel_tasks_lose_no_update_between_their_calls` is expected to fail.

A second reader has named [a fix that is left to try](../changed-tests.md#more-arguments-that-no-fix-is-possible).
