---
state: fixed
---
# `shell --host` denies the host whose socket it was given

Found by an independent check.

**How it showed.** It said that the host is not on this machine.

**Cause.** It dropped a socket whose host it did not know.

**Fix.** It asks the daemon.

**Cost.** None.

**Test.** `the_shell_passes_requests_and_replies_as_written`.
