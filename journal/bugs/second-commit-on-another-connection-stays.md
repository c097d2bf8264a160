---
state: fixed
---
# A joined request that commits twice still keeps its second write after the abort, if the pool gives it another connection.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** SQL through the proxy commits or aborts with the rest of its transaction. The proxy refuses a write that may be part of a request on any connection that has ever joined.

**Steps:** A SQLAlchemy `Session` with default settings joins, inserts, commits, inserts and commits. The default pool has two idle connections, and hands them out in turn, so the second commit always gets the other one. (a) Both have joined before. The owner times out between the two commits. The second insert stays. (b) The other has never joined, and the owner aborts after the response. The second insert stays; the manual admits this one. With `NullPool`, every request is of kind (b).

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it has one connection in the pool, and the second write is refused. That passes.

**Cause:** (a) `unanswered` in `proxy/unjoined.rs` looks only at `adapter.parts`, from which an aborted part has been removed. Only the connection that made that join remembers it. (b) `get_ready_to_commit` skips the check if the connection has no `last_join`.

**Kind (a) is fixed:** the proxy remembers each connection's last join after its abort. The test is `a_requests_second_commit_does_not_commit_by_itself`.

**Kind (b) is [fixed too](postgres-second-commit-on-a-new-connection.md).**

## Since then
That fix and its tests have been replaced: [a connection says at its login that it joins](../postgres-unjoined-writes.md). The tests are `the_rest_of_a_request_neither_reads_nor_writes` and `a_statement_after_the_commit_does_not_wait_for_its_own_request`.
