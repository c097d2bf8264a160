---
state: fixed
---
# After the last resort has lost a commit, no backup can be taken while that log's host is dead

Found by an independent check.

**Kind:** other.

**Promise:** guardians supply the log of a host that is down. There is no cut only while a log has no majority, or a running host cannot be reached.

**Steps:** a transaction commits on hosts 1 and 5. Hosts 1 to 3 die, and `fleet refound --accept-data-loss` opens their logs from a replica that lacks it. Every log has a majority again. `backup` fails after its timeout: "host 5 has seen more of host 1 than the cut has".

**Repeated:** 3 of 3 runs. **Control:** once the dead hosts are replaced, the cut is taken.

**Cause, from reading:** only the ward's own daemon begins a new generation of its log, when it opens. Until then `Ledgers::inconsistency` takes the accepted loss for a spoiled cut. `Backup::cut` excuses only removed hosts.

**The fix:** the check passes over what was seen before a log's last resort, as that of `rescue` does.

**What it costs:** nothing.

**Test:** `a_backup_is_taken_after_the_last_resort_while_the_logs_hosts_are_dead`.
