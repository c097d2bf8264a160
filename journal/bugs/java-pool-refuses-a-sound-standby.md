# A Java pool refuses a promoted synchronous standby that has every commit, and advises accepting a loss.

Found by an independent check. Open.

**Kind:** hang or crash.

**Promise:** Crashes and a failover to a synchronous standby cost only time. A pool refuses only a database that lacks a commit.

**Steps:** An order commits, and the synchronous standby goes down within a second. The primary crashes, restarts, runs for 4 s, and fails for good. The standby starts and is promoted, and has the order's row. The pool says that it "lacks commits", and every transaction aborts as `failure`.

**Repeats:** 4 of 4.

**Control:** If the primary does not restart in between, the pool goes on.

**Cause:** By reading: the step of the counter waits for the standby, and the restart makes it visible although no standby has it. `Receipts.count` then logs that step as one that the log has missed. Its own transaction writes nothing, so it does not wait for the standby.
