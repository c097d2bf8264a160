---
state: open
kind: wrong answer
note: >
  In Java it takes a thread that uses neither `shared` nor `resume`. Wait for each task and thread before the commit, and abort if one has failed.
---
# A Rust or Java owner that does not wait for its task commits the half that is done

Found by an independent check. It is what [Python's veto](running-task-commits-half.md) and [Java's](unwaited-thread-commits-half.md) leave.

**Cause.** Between two of its calls, such a task does nothing that the SDK sees.

| who | what was weighed |
| --- | --- |
| A Rust task | It holds a clone of the handle. So does the result of a task that has returned its clone, an `Arc<Mutex<Caller>>`, and a variable that will never be used again. Stable Tokio names the task of a call, but says whether it has ended only to its `JoinHandle`. To veto every living clone that has made a change would stop those sound programs, and still miss a future that `try_join!` drops |
| A Java thread that only calls | A pool's thread lives on after its job, and its stack may show the same job for another transaction. Nor does Java show whether anybody has seen a job's exception |
| Python | It does not see the failure of a greenlet, or of a job in a pool other than `ThreadPoolExecutor` |

None of these was built. A fix for Rust needs a new interface, such as tasks that the handle itself starts.

**Expected failure.** Rust's `a_task_that_is_left_between_two_calls_vetoes_its_transaction`.
