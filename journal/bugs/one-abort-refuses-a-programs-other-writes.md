# After one aborted join, the PostgreSQL proxy refuses for 10 s all writes of that program's connections that have never joined.

Found by an independent check. Open.

**Kind:** other.

**Promise:** Work that joins nothing runs in a transaction that the proxy owns. The manual has checks only `on a connection that has ever joined`, and ends them when the aborted join's connection joins again.

**Steps:** A program has one connection for requests, and one for a job. A request's transaction aborts, and its retry commits. The job then inserts into another table once a second. All 8 writes are vetoed with 0A000. So a service that has an abort every 10 s, even one that is retried, can never run its job.

**Repeats:** 3 of 3. The code of 1b8ef2bc does not have it.

**Control:** Without the abort all 8 commit.

**Cause:** `Joins::suspects` in `proxy/unjoined.rs` counts each aborted join of the same process and login for 10 s, on any connection, and no longer drops one when its connection joins again. The drivers' test was changed to wait 11 s before its unjoined writes.

**Why it stays:** The job's write looks just like [the rest of that request on another pooled connection](postgres-second-commit-on-a-new-connection.md), which would commit by halves. That was worse. A job avoids it with `amalgam.unjoined_writes = allowed`, or an `application_name` of its own.

**Test:** `an_aborted_request_stops_no_job_of_its_program` is expected to fail.
