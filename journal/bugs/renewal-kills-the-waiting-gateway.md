---
state: fixed
---
# A gateway or proxy that waits for its address exits when its certificate or password is renewed

Found by an independent check.

**How it showed.** The running one bore the renewal. When it was then stopped, nobody served.

**Cause.** Every try to bind read all files anew, and any error but a taken address ended the process. A renewal leaves the certificate and its key unmatched for a moment, and a password's file empty.

**Fix.** The certificate is loaded once, and renews itself as in a running process. Passwords are read again, so that the newest is used, but a failed reading keeps the earlier ones.

**Test.** `a_waiting_gateway_is_shown_and_outlasts_a_new_password_and_a_restart_of_its_daemon`, `a_waiting_gateway_outlasts_a_renewal_of_its_certificate`. The proxy uses the same function.
