---
state: fixed
---
# An interrupted `fleet readdress` cannot be repeated, so a renumbered cluster stays closed

Found by an independent check.

**Kind:** hang or crash. Nothing is lost.

**Promise:** a `fleet` command that is interrupted can be run again. `readdress` needs no answer at the old addresses.

**Steps:** all four machines get new addresses. `fleet readdress` is killed once it has written the decree to its own directory, before any host has it. Each repeat says that the directory's changes "are ignored", and fails with "no host answers; host 0: nothing listens at" the old address. No service answers. Deleting the operator's `cluster.changes` gets past it, but the error does not say so.

**Repeated:** 4 of 4 runs, one with kills at fixed times. **Control:** without the kill, the cluster opens, and repeats exit with 0.

**Cause, from reading:** the repeat reaches the hosts at the new addresses by the undelivered decree, and so disowns it, which puts the old addresses back. `prepare_to_sign` (`crates/daemon/src/operator/directory.rs`) then runs `exchange` and `ensure_answers` at the old addresses, and fails before it sets the decree aside.

**The fix:** `readdress` holds the directory's lock while it tries the new addresses, and sets the old decree aside on the answers from there.

**Test:** `a_readdress_that_has_reached_no_host_can_be_repeated`.
