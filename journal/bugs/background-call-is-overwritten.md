---
state: fixed
---
# A flow overwrites what its own call has changed in the background

Found by an independent check. An owner started an increment as a task, read the key by a second call, and wrote it back by a third. One of the two updates was lost, which release 0.3.0 had caught.

**Cause.** All three calls were one flow, and the store found the order read, increment, write for them.

**Fix.** A server notes a change that has raced with its flow's read, and vetoes a later overwrite that has not read again. A call that was created before another had returned counts as racing too, so a retry in turns does not hide it. Stores, PostgreSQL and Python's locks share that rule, in `flows/outdated.rs`. A handler that reads the key and then ignores what it saw [still passes](setter-that-reads-overwrites-a-background-call.md), since it looks like an increment.

**Cost.** PostgreSQL and Python's locks cannot tell every overwrite from an update. They veto some sound updates after a read and a change in parallel.

**Test.** `test_a_call_in_the_background_is_not_overwritten`, `no_call_overwrites_a_change_that_has_raced_with_its_flows_read` and `no_call_overwrites_a_change_that_was_made_in_the_background`.
