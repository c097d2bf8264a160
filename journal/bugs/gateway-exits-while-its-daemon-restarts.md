---
state: fixed
---
# A gateway exits if it starts, or takes over, while its daemon is away

Found by an independent check.

**How it showed.** A second gateway got the address during a restart of the daemon, and exited with 1.

**Cause.** It connected once as it started, and passed the error on.

**Fix.** It connects at the first request that finds the daemon, and answers `unavailable` until then.

**Cost.** A wrong `--socket` no longer ends it. As any server does, it says after 3 s that it keeps trying.

**Test.** `a_waiting_gateway_is_shown_and_outlasts_a_new_password_and_a_restart_of_its_daemon`.
