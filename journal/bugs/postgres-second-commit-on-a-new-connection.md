---
state: fixed
---
# Through the PostgreSQL proxy, a request's write on a connection that has never joined commits by itself

Found by an independent check.

## The cause
Only connections that had joined were checked. A join did not count if it had ended with an error, or if its connection had joined again.

## The fix
Every connection of a program that has joined is checked: the same login settings, and the same process as far as Linux shows it. All its joins count until their owners ask to commit, or for 10 s if they abort. The manual's snippets and the example also set `amalgam.unjoined_writes = refused`, which closes [what is left](postgres-write-long-after-an-abort.md).

## What it costs
A process that mixes joined requests with other writes must mark those as `allowed`, also in a pool of their own.

## Tests
`a_requests_write_on_a_new_connection_does_not_commit_by_itself` and `a_request_that_goes_on_after_an_error_commits_nothing_on_any_connection_of_its_pool`.

## Since then
That fix and its tests have been replaced: [a connection says at its login that it joins](../postgres-unjoined-writes.md). The tests are `the_rest_of_a_request_neither_reads_nor_writes` and `a_statement_after_the_commit_does_not_wait_for_its_own_request`.
