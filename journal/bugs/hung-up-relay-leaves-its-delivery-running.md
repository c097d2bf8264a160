---
state: fixed
---
# After SIGHUP, a relay's delivery runs on and lands after later events

Found by an independent check.

The command's own process group no longer got the terminal's signals. The relay now also stops it at SIGHUP and SIGQUIT, unless those are ignored. SIGKILL still leaves it running.

**Test.** `a_relay_that_is_hung_up_on_leaves_no_process_behind`.
