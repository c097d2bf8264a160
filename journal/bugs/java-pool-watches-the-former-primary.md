---
state: fixed
---
# After a planned switchover, a Java pool keeps watching the former primary, and its transactions abort without end

Found by an independent check.

**How it showed.** A balancer sent new connections to the new primary, and ended no old ones. Every confirmation then failed as `conflict`.

**Cause.** The pool's own three sessions stayed where they were, and found no running branch there.

**Fix.** When a new session leads to another server, the pool gives up those and its idle ones.

**Cost.** A query for each new session.

**Test.** `poolWatchesTheNewPrimary`.
