---
state: fixed
---
# A delivery that has timed out lands after later events

Found by an independent check.

**How it showed.** The receiver got 1, 2, 1.

**Cause.** The relay killed the shell, but not its children.

**Fix.** The command has its own process group, which is killed after a failure, and at SIGTERM or SIGINT. A SIGKILL of the relay needed [another fix](killed-relays-delivery-lands-after-later-events.md).

**Cost.** The command cannot read the terminal.

**Test.** `a_delivery_that_takes_too_long_leaves_no_process_behind`.
