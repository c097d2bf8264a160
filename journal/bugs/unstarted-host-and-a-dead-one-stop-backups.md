---
state: fixed
---
# While an added host has not started, one dead host stops all backups

Found by an independent check.

**Kind:** other.

**Promise:** guardians supply the log of a host that is down, and six replicas go on with two dead hosts.

**Steps:** on six hosts with six replicas, run `fleet add`, and do not start the new host yet. Kill one of its guardians. `backup` fails after its timeout: "neither host 6 nor its guardians supply its log". Four of that log's six replicas answer.

**Repeated:** 4 of 4 runs. **Control:** with no added host, the cut is taken.

**Cause, from reading:** `Backup::arm` excuses a host that has never run only if `has_left_no_trace`, which needs an answer from every guardian.

**The fix:** it is enough that the guardians which answer would have every commit between them.

**What it costs:** nothing.

**Test:** `a_host_that_never_started_holds_up_no_backup_while_one_of_its_five_guardians_is_down`.
