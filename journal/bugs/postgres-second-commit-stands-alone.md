---
state: fixed
---
# What a request wrote after its first `COMMIT` committed by itself, and stayed when the owner aborted

Found by an independent check.

## The cause
The join ended there, and the proxy gave the rest a transaction of its own.

## The fix
On a connection that has joined, a write with no join commits only once the owners of the latest joins have asked to commit. [The decision](../postgres-unjoined-writes.md) has the options, and [a new connection still escapes](postgres-second-commit-on-a-new-connection.md).

## What it costs
In a pool that also does unjoined writes, those wait up to 2 s, and can be refused, until they say `amalgam.unjoined_writes = allowed`.

## Tests
`a_requests_second_commit_does_not_commit_by_itself`, and `a_connection_whose_request_was_answered_may_write_by_itself`.

## Since then
That fix and its tests have been replaced: [a connection says at its login that it joins](../postgres-unjoined-writes.md). The tests are `the_rest_of_a_request_neither_reads_nor_writes` and `a_statement_after_the_commit_does_not_wait_for_its_own_request`.
