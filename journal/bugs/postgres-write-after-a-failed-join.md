---
state: open
kind: wrong answer
note: >
  So can any whose process the proxy cannot see, on a new connection.
---
# Without `amalgam.unjoined_writes = refused`, a request that goes on after an error, its own `ROLLBACK` or a restart of the PostgreSQL proxy can commit a write by itself

Left by [the fix for requests that hear nothing](postgres-write-long-after-an-abort.md).

## How it shows
- A request is told that its join has failed, or itself rolls back. It writes again without a join: over 10 s later, or on a new connection once the first has closed.
- The proxy restarts between a request's join and such a write, and so has forgotten the join.
- The same 10 s also hold for a request that has heard nothing, if Linux does not show the proxy its process, unless its connection is still open and the writing one has joined too. They hold for all until an upgrade from 0.2.0 is finalized.

## Why it is open
In one history, that write is the rest of the request. In the other it is a timer's, or records the failure. The proxy gets the same bytes, and no response is reported once a transaction has aborted.
To refuse it for good would end the plain writes of a program at its first deadlock or broken constraint. After a restart, it would refuse every migration too.

Only the service can tell them apart. With `amalgam.unjoined_writes = refused`, as in the manual, neither commits unless it is marked.

## Tests
`a_request_that_ignores_its_failure_commits_nothing_by_itself` and `a_request_that_outlasts_its_rollback_and_abort_commits_nothing_by_itself` are expected to fail.
