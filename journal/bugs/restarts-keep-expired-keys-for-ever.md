---
state: fixed
---
# A store that is full of idempotent results stays full for ever if it restarts more often than its keys last

Found by an independent check.

**Kind:** hang. It takes plain use, such as keys of a week and a deployment each day.

**Promise:** a key expires after its time, and expired keys do not keep a store full. The guide says only that a restart can make a key last longer.

**Steps:** with `log_mib = 4`, fill a store with results that are kept for 8 s. Restart its process every 4 s. After 41 s, nearly all of which it has run, each new request is still refused as `overload`.

**Repeated:** 2 of 2 runs. **Control:** with no restarts, a new request is taken after 8 s.

**Cause:** `recover_results` in `crates/sdk/src/store/machine/results.rs` takes the running time from the newest saved result. A full store saves none, so each restart sets that time back to when it filled, and no key expires until one run has lasted for all that was then left of its time. From reading, a daemon's restart or a failover does the same, since each makes a new `Machine`.

**Fix:** an owner whose result finds no room has the store note its running time, under a reserved key of its own. A restart then loses at most a second of the time in which requests were refused.

**Cost:** one small record a second, only while a store refuses results.

**Test:** `the_results_of_a_full_store_expire_although_it_keeps_restarting`.
