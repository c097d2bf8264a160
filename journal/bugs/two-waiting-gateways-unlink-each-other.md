---
state: fixed
---
# Two processes that wait for one Unix socket can remove each other's

Found by an independent reading of the code.

**How it showed.** It was not seen on real processes. Both could find the socket dead, and the second would then remove the one that the first had just made. The first would hold the names, and no client could reach it.

**Cause.** The test, the removal and the bind were three steps.

**Fix.** They are made under a lock on a file beside the socket, `PATH.amalgam-lock`, which stays there.

**Test.** `only_one_process_at_a_time_replaces_a_dead_socket`.
