---
state: open
kind: wrong answer
---
# Parallel calls of one transaction that pass a daemon of 0.2.0 can each read what the other then writes

Found by reading [an earlier fix](callback-through-an-old-host-is-vetoed.md). Fixed for calls that pass only new daemons.

**Cause.** A daemon of 0.2.0 drops a call's ancestors. So until the upgrade was finalized, servers [ordered](../parallel-calls.md) no calls at all.

**Fix.** Until then, each call between hosts says whether its ancestors are whole. An old daemon drops that mark with them.

**What is open.** Without ancestors, a call that runs while another waits for a call of its own may be nested or parallel. The server gets the same messages in both histories. To veto or delay it broke programs whose calls come back, so it is treated as in 0.2.0, except that a lost update within one call is vetoed. In PostgreSQL, an ORM's second query can hide that too.

**Cost.** Three bytes in each call between hosts, until the upgrade is finalized.

**Tests.** `a_call_has_its_lineage_before_an_upgrade_is_final_unless_a_host_has_dropped_it`. `parallel_calls_that_have_passed_an_old_daemon_are_serializable` is expected to fail.
