---
state: open
kind: delay
note: >
  Only if their handlers change one key at a further server. `transact` commits at its second try. Without it, await the slow call first.
---
# Calls that are made in turn are vetoed as parallel if a third is outstanding meanwhile

Found by an independent check.

**Cause.** A [batch](../flows.md) lasts until its flow has no call outstanding, so one slow call puts all that are made beside it into one batch. Nothing is lost.

**A fix** would need each call to say which of the earlier ones had returned, and that does not fit one label.

**Expected failure.** `test_calls_in_turn_commit_beside_a_slow_one`.
