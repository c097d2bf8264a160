---
state: fixed
---
# A Java program in a restore drill rolls back the live cluster's confirmed commits

Found by an independent check.

**Kind:** loses data. It takes an operator's slip: the drill's copy of the program still names the live database.

**Promise:** every recoverable effect of a committed transaction is present. docs/backups.md warns of this slip only for the PostgreSQL adapter, and says that a restored service refuses a database with later commits. docs/java.md has no warning. Unlike the adapter's known issue, this needs no idle database, and nothing is refused.

**Steps:** a Java program commits orders, each with a call to a store and a row in PostgreSQL through XA. Take a backup, and commit ten more. Restore the cut as a drill, and start the program there. It only opens its pool, and runs no transaction. The live program goes on, and all of its 1,000 orders are told "committed". The store has 1,000, and the database 997 or 998. The live program only logs "recovery will commit", which never happens.

**Repeated:** 3 of 3 runs. **Control:** with the drill's daemons but not its program, both have 1,000.

**Cause:** the identity in the Xids is kept in the resource's log, so the restore copies it. Once a second, the copy's `sweep` (`clients/java/native/recovery.rs`) takes each prepared branch with that identity for its own orphan. Its cluster calls every transaction after the cut aborted, so it rolls the branch back. The live `sweep` then takes a branch that has vanished for one that was committed. By the code, `restore --service` also copies this identity, since it refuses only the PostgreSQL adapter's records.

**Fix:** the counter's row in `amalgam_branches` names the cluster, host and name that own the database. Any other pool with that identity lists, kills and finishes nothing there, and lends no connection, until an operator runs the statement in its error. A resource without that table has the cluster's name in its Xids, and recovery rolls back no branch of another cluster.

**Cost:** one statement by hand for each pool after a real restore.

**Test:** `copyInRestoreDrillLeavesTheLiveClustersBranchesAlone`.
