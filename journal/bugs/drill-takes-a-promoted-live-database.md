---
state: fixed
---
# If a service was down at a cut and its database has since failed over, a restore drill commits in that live database, and the live service can no longer start.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** A restored service refuses a database that was not recovered to the cut's restore point, such as the one that the old cluster still uses.

**Steps:** Stop the service, and take a cut, which is kept although the command exits with 1. Stop the primary, and promote its standby. Restore the cut as a new cluster, and start its service with the live address, before the live service is back. It serves, and overwrites a live row. The live service then refuses its database as ahead of its log.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 833244e9.

**Control:** with no failover the drill is refused. It is also refused after a failover if the service was up at the cut.

**Cause:** Such a cut leaves no bookmark, and `Timelines::check` in `timelines.rs` takes any later timeline for a recovered copy, although a promotion makes one too.

**Fix:** A recovered server keeps its `recovery_target_name`, and a promoted standby has none, or an old one. The service logs the target of the server that it serves. In a restored cluster it demands another.

**Cost:** Whoever removes that setting before the service's first start needs `--moved`.

**Test:** `a_restore_drill_cannot_take_over_a_database_that_was_promoted_since_the_cut`.
