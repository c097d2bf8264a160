---
state: fixed
---
# In a restored cluster, a standby cannot take over from a host that has not started yet

Found by an independent check.

**Kind:** hang.

**Promise:** a standby takes over by itself, with every commit, when the serving host is dead and each log on the list has a majority. A new group of six opens when five replicas have started, and restored services keep their standbys.

**Steps:** back up six hosts, with a named service on host 1 and a standby on host 2. Restore the cut, and start all hosts but host 1. The cluster opens and commits. The standby stays at "taking over: copying from host 1", no call is answered in 20 s, and `service move` fails.

**Repeated:** 3 of 3 runs. **Control:** if host 1 has run for a moment before it dies, the standby takes over with the data.

**Cause:** `Ledger::reset_watermarks`, which `restore` and `rescue` both call, leaves a log with no watermark of its own until its host has run. `outline` (`crates/core/src/failover/transfer/source.rs`) gives no answer while `watermarks().own()` is none. The founding could write a first run into each ledger.

**The fix:** the founding writes a first run into each ledger.

**What it costs:** nothing.

**Test:** `a_standby_takes_over_from_a_restored_host_that_has_never_started`.
