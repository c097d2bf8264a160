---
state: fixed
---
# After one joined request aborts, the proxy refuses unrelated writes on that pooled connection until `--timeout` has passed or it joins again.

Found by an independent check.

**Kind:** other.

**Promise:** Work that joins nothing runs in a transaction that the proxy owns. The release before the fixes committed these writes.

**Steps:** A service has one SQLAlchemy engine for joined and plain requests. A joined request only reads, responds, and its owner aborts. Plain inserts at once and 11 s later fail with 0A000, which no driver retries. A plain insert also fails, after 2 s, while an owner that has its response takes that long to ask for its commit. The existing test `conforms` in `crates/cli/tests/postgres/proxy/drivers.rs` writes after an abort, and was given an extra joined commit to get past this.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It does not show at f5844a5e, so a fix caused it.

**Control:** it lets the owner commit. That passes.

**Cause:** `LastJoin::may_go_on` takes an aborted join for a running request for the whole of `--timeout`, 60 s by default, even if the owner had its response before the abort.

**Fix:** An aborted join counts for 10 s at most, and not at all if its client was told of an error. `conforms` has its old workload again. Within those 10 s, or beside a slow owner, a plain write on a connection that has joined is still refused unless it says `amalgam.unjoined_writes = allowed`: the proxy cannot learn whether an owner had its response.

**Test:** `jdbc_commits_and_aborts_with_its_transaction_through_kills`.
