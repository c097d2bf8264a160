---
state: fixed
---
# A transaction commits although a call was rejected and nobody saw that

Found by an independent check.

**How it showed.** An owner started a debit with `create_task`, and awaited only the credit. The debit was rejected, and the credit committed. A dropped future did the same in Rust.

**Cause.** A call counted as done once it had started.

**Fix.** In Python a call is open until it has returned, and a task that has used the transaction must not hold an unretrieved exception, nor may what `gather` or `shield` made of it. In both SDKs, the rejection of a call that was given up is a veto. The Go and Node clients veto if a request is under way.

Asking the garbage collector who holds the exception would take a walk of the heap, so asyncio's private `_callbacks` and `_log_traceback` are read instead. A result that is delivered and then ignored, as by a detached Tokio task or a thread, cannot be seen.

**Cost.** Python work that left a call running at its commit is now vetoed, even if the call would have succeeded.

**Test.** `a_rejection_that_nobody_has_seen_vetoes_the_commit`, `a_rejection_that_nobody_has_waited_for_vetoes_the_commit`, `the_node_client_commits_nothing_that_it_has_lost_track_of`.
