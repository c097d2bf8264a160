---
state: fixed
---
# The gateway misses a hang-up that follows a blank line

Found by an independent check.

**How it showed.** The locks were still held 8 s later.

**Cause.** hyper does not look at the socket while it has unread bytes.

**Fix.** The gateway watches the socket itself.

**Cost.** A second descriptor for each connection.

**Test.** `a_hang_up_aborts_at_once_after_a_blank_line_and_in_a_handlers_own_call`.
