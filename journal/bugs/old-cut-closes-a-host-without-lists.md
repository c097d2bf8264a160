---
state: fixed
---
# A restore from a cut of an earlier release closed a host of a fleet that had no `[access]` at all

Found by an independent check, on real processes.

## How it showed
A host was down during a backup by 0.4.0, and the operator's directory had no copy of its config. After the restore, its servers vetoed every call.

## The cause
Each host with a log and no config got `calls_are_unknown`.

## The fix
A restore adds that key only if some other host has an `[access]`. Otherwise only root and the daemon's user can connect anywhere, and they can read the logs anyway. This release's cuts have a config for each host, which says by itself whether the lists are known.

## What it costs
A list that only such a host had, in a fleet with no other `[access]`, is not missed. Where other hosts do have one, the host is still closed, also for a cut of 0.3.0: a cut does not say which release took it.

## Tests
`a_cut_of_the_last_release_that_lacks_a_config_closes_nothing_in_a_fleet_without_users`.
