---
state: fixed
---
# After a rescue, a service that is said to begin empty answers from an outdated copy

Found by an independent check.

**Kind:** wrong answer, with rare faults.

**Promise:** docs/recovery.md and the command say of a lost log that "that host's services begin empty".

**Steps:** a named service commits a value on host 0, and fails over to host 7 in another copyset. Host 0 is taken off its list, and keeps its old copy, as docs/failover.md allows. The value is overwritten on host 7. That copyset is lost, and the other is rescued. `rescue` says "The log of host 7 is LOST ... Its services begin empty". The service's program is started on host 7 alone, and answers with the overwritten value. The copy can be of any age, and the command does not mention it. An operator who reloads the "empty" service adds to old data.

**Repeated:** 3 of 3 runs. **Control:** a service that has only ever been on host 7 begins empty.

**Cause:** `Remains::fill` (`crates/daemon/src/setup/rescue.rs`) keeps all earlier namings, and the other ledgers keep their copies. The blank host's claim (`ask` and `choose` in `crates/core/src/failover/claim.rs`) asks every host that was ever listed, and imports the highest number that is left. `rescue` looks only at logs, and says nothing of named services. If that copy had been discarded, the service would never open, which is a known case.

**The fix:** at first `rescue` only named such a service. But a host leaves a list only once another has a later copy, so this copy is known to be outdated. The new map says so, and no host serves it until `service move --accept-data-loss`. It is kept, since it is the last of that data.
A copy on a host that is still listed opens as before, and `rescue` names it. Like a log of which under half is left, it may or may not lack commits.

**What it costs:** one more command after such a rescue, and a field in the map.

**Tests:** `a_rescued_service_serves_a_superseded_copy_only_at_the_operators_word` and `a_rescue_names_a_service_whose_copy_may_be_outdated_and_a_store_whose_caller_is_lost`.
