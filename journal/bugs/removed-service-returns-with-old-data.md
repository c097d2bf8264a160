---
state: fixed
---
# A named service that was removed with its only host comes back by itself, and answers from a former host's outdated copy

Found by an independent check.

**Kind:** wrong answer.

**Promise:** a read after an acknowledged commit sees it, and a service opens only with its newest copy. `fleet remove --accept-data-loss` gives up a service that has no standby, and `service add` then says that it was removed with its only host.

**Steps:** `quay` runs on host 1 with `tea = old`. Its process dies, it fails over to host 2, and commits `tea = new`. Take host 1 off the list, and run `fleet remove 2 --yes --accept-data-loss`. `service list` shows no service. Start the program on host 1 again, where it waits. Once the removed host's log is dissolved (`outcome_retention_s`, a day by default, 2 s here), host 1 opens the service, with no command and no warning. `quay` answers `old`, and is in `service list` again.

**Repeated:** 4 of 4 runs. **Control:** while the removed host's log is kept, calls fail.

**Cause, from reading:** `Candidate::ask` (`crates/core/src/failover/claim.rs`) leaves dissolved groups out, so the host's own old copy is the newest that it finds. `choose` goes by that copy's list, although the map's list is empty and no longer has this host.

**The fix:** a claim gives up if the map's list is empty and its copy's list has a host whose log is dissolved.

**What it costs:** nothing.

**Test:** `a_service_that_was_removed_with_its_only_host_never_opens_from_an_old_copy`.
