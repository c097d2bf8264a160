---
state: open
kind: wrong answer
note: >
  So can a Python task whose calls were all made by threads. Wait for each task and thread before the commit, and abort if one has failed.
---
# A Rust or Java owner that does not wait for its task commits the half that is done

Found by an independent check. It is what [Python's veto](running-task-commits-half.md) leaves.

**Cause.** Between two of its calls, such a task does nothing that the SDK sees. In Rust it holds a clone of the handle, but so does a variable that will never be used again. Java sees a thread only during a call, a `resume` or `shared`, and does not check the last two at the commit. Python does not learn which task has started a thread's job. Nor does it see the failure of a greenlet, or of a job in a pool other than `ThreadPoolExecutor`.

**What a fix needs.** In Rust, a clone that has made a change could have to be dropped before the commit. That would veto sound programs, and still miss a future that `try_join!` drops.

**Expected failures.** Rust's `a_task_that_is_left_between_two_calls_vetoes_its_transaction`, and `test_a_task_answers_for_the_threads_that_have_made_its_calls`. Java has none.
