---
state: fixed
---
# An idle host that is cut off from all its peers stays ready, and `service move`, `service list` and `fleet reopen` say that all is well

Found by an independent check.

**Kind:** other.

**Promise:** `/readyz` gives 200 only if the host takes transactions. `service move` returns once the service takes calls there, and `service list` exits with 1 if a service runs nowhere. A log without a majority raises an alert.

**Steps:** while nothing runs, cut host 1 off from all other hosts. The operator and the monitor still reach it. Thirty seconds later `/readyz` and `/soundz` give 200, `service list` and `service move quay --to 1` exit with 0, and `fleet reopen` says "Every log has a majority". The metrics of hosts 0 and 1 show them open, with every replica caught up and no follower silent, so no rule of `deploy/alerts.yml` has anything to fire on. No transaction can commit on host 1. Only after one has failed do the answers change. `/readyz` also stays at 200 if all three guardians are killed.

**Repeated:** 4 of 4 runs. **Control:** with no cut the host commits.

**Cause, from reading:** an idle group sends nothing, and a lost link does not make its leader doubt its majority. `readiness` (`crates/daemon/src/telemetry/http.rs`) repeats that standing. `Fleet::is_open` and `stalled` count the members that the operator reaches, and only `fleet show` has the links tested.

**The fix:** each scrape has the host poll its guardians, and `/readyz` and `/soundz` wait up to 0.9 s for a majority. The `service` commands first have each listed host do the same. `fleet reopen` is unchanged, since that log does have a majority: its three guardians.

**What it costs:** one poll of an idle host's guardians for each scrape.

**Test:** `an_idle_host_that_is_cut_off_is_not_called_ready`.
