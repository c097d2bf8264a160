# A helper of a Python server that looks shared, such as a queue's worker or a slow daemon thread, can change its state after an abort

Found by reading the code. Open.

An abort [stops what its handlers have started](task-writes-after-its-abort.md). It spares endless loops, a library's own workers, a framework's background tasks, whatever ran before, and a daemon thread that takes over 10 s more.

No rule can close this. Let a handler start a daemon thread that waits for an event. In one program it then writes the aborted transaction's value, and in another it reports metrics until the process ends. Until that event the two are alike, and Python cannot stop a thread. To free the locks is wrong for the first, and to keep them is wrong for the second. Keeping them was tried, and [hung such servers](abort-waits-for-ever-for-a-helper-thread.md). A store is not affected.

`test_a_slow_daemon_thread_changes_nothing_after_its_abort` is expected to fail.

A second reader has named [a fix that is left to try](../changed-tests.md#more-arguments-that-no-fix-is-possible).
