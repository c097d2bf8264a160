---
state: fixed
---
# The relay exits if NATS is down when it starts

Found by an independent check.

**How it showed.** The event never came.

**Cause.** It connected before its loop of retries.

**Fix.** It connects inside, and exits only for a wrong password.

**Cost.** None.

**Test.** `a_relay_waits_for_nats_to_start`.
