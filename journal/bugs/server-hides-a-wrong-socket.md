---
state: fixed
---
# A server with a wrong socket runs on in silence

Found by an independent check.

**How it showed.** It printed nothing.

**Cause.** It took the daemon for restarting.

**Fix.** After 3 s it names the path. Python's default is now the installed socket.

**Cost.** None.

**Test.** `a_server_that_cannot_reach_its_daemon_says_so`.
