---
state: fixed
---
# `rescue` says that a log "has every commit", although its store loses acknowledged commits

Found by an independent check.

**Kind:** wrong answer. The loss itself follows from the lost disks, but the operator is told that this host has none.

**Promise:** `rescue` keeps every commit of a log of which half the replicas are left, and says what is left of each log. docs/recovery.md says that "it has every commit" is "wrong only if a disk is an old copy, or stopped before its group changed members".

**Steps:** eight hosts form two copysets of four. An owner in the second commits ten transactions that each change only a store on host 0. All daemons die at once, and the second copyset's disks are lost. `rescue` gets all four disks of host 0's group, none of them old. It says of host 0 "It has every commit", and warns only that commits may vanish from the other hosts "and stay on the others that took part". The store on host 0 has none of the ten.

**Repeated:** 3 of 3 runs. **Control:** with the owner in host 0's own copyset, all ten are there.

**Cause:** the store voted from memory, so its log has a gap, and the redo was only in the birth host's log. `Rescue::plan` (`crates/core/src/replica/store/rescue.rs`) counts only the replicas of the log itself. It should not call a log whole if its ledger has witnesses with votes, or prepared transactions, while some birth host in its news has a log that is lost or may lack commits.

**The fix:** a log with votes from memory, or open transactions, is whole only if the logs of those birth hosts are.

**What it costs:** nothing.

**Test:** `a_rescue_names_a_service_whose_copy_may_be_outdated_and_a_store_whose_caller_is_lost`.
