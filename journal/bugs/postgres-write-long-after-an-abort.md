---
state: fixed
---
# A request that went on, unaware of its abort, committed a write through the PostgreSQL proxy: after 10 s, or on a new connection without a pool

Found by an independent check.

## How it showed
A request's joined `COMMIT` succeeds, and its transaction aborts. Over 10 s later the request writes again, and that commits by itself. A service without a pool need not wait, if it has closed the connection that joined.

## The cause
The proxy did not know when a request was over. Most aborted ones have long been answered, so it could count them only for a short time.

## The fix
The host of a token's issuer now tells the proxy when the response has arrived. A join that has ended well counts until then, on every connection of its process. If that news never comes, it counts for as long as the process runs. [The decision](../postgres-unjoined-writes.md) has the options, and [some cases are left](postgres-write-after-a-failed-join.md).

## What the fix broke
An independent check found both, and both are mended.
- A reader's `ROLLBACK` counted as ending well, so one 404 without a receipt refused its process's writes for good. Now only a `COMMIT` does.
- A handler that gets its token from `carry` is its own issuer, so its second commit stood alone. Such a response is now reported when the handler replies. An owner on the proxy's host may be the client too, so its join counts until it decides. The test is `a_handlers_write_after_its_carry_does_not_commit_by_itself`.

## What it costs
One more message for each token that a PostgreSQL service redeems, which nobody waits for. A TCP connection's first joined `COMMIT` waits while its process is looked up in `/proc`, unless it has logged in with `refused`. Reading the table of sockets took 40 ms on a crowded machine.
And one abort between a join's end and its response [refuses that process's unmarked writes for good](one-abort-refuses-a-programs-other-writes.md).

## Tests
`a_request_that_outlasts_its_abort_commits_nothing_by_itself`. As an expected failure it had let its request respond first, so that its write was no part of one. The request now stays unanswered, as in `a_requests_second_commit_does_not_commit_by_itself`.

## Since then
That fix and its tests have been replaced: [a connection says at its login that it joins](../postgres-unjoined-writes.md). The tests are `the_rest_of_a_request_neither_reads_nor_writes` and `a_statement_after_the_commit_does_not_wait_for_its_own_request`.
