---
state: fixed
---
# A waiting process of a service with standbys says nothing, and `amalgam services` does not show a waiting gateway

Found by an independent check.

**How it showed.** A deploy script that looks for either sign before it stops the old process waited for ever.

**Cause.** An SDK speaks when it is refused, and the daemon never refused the second process of a named service. A gateway or proxy connected only once it had its address.

**Fix.** The daemon refuses a process that has asked not to wait, whatever the name. A gateway or proxy that waits for its address attaches with `only_stands_by`, which shows it and checks its rights, but never gives it the name. To wait for the name itself would have let one process get the name while the other had the address.

**Cost.** A new field in `Attach`.

**Test.** `a_second_process_of_a_service_with_standbys_is_refused_if_it_asks_not_to_wait`, `a_waiting_gateway_is_shown_and_outlasts_a_new_password_and_a_restart_of_its_daemon`.
