---
state: fixed
---
# After a restart of the daemon, a waiting process takes a name from the running one

Found by an independent check.

**How it showed.** A Java program had two pools, and a second copy waited for the first name. After a restart each copy had one name, and neither ever committed.

**Cause.** Both reconnected at once, and the daemon does not remember who held a name.

**Fix.** A process that was waiting asks only 3 s after it has reached the new daemon. A holder tries every 200 ms at most.

**Cost.** If the holder has stopped while the daemon was away, the takeover comes 3 s later. A holder that is paused for longer than that loses its names, as before.

**Test.** `a_waiting_process_lets_the_holder_take_its_name_back_after_a_restart_of_the_daemon`, and its twin in Python's `test_giving_way.py`.
