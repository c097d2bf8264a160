---
state: fixed
---
# An ORM's read after its commit hung until the request's deadline

Found by an independent check.

## The cause
The read joined nothing, and waited for the joined transaction, which waited for the response.

## The fix
It fails after 2 s, and the error names `expire_on_commit`. To run it in the joined transaction would show uncommitted rows to the connection's next user.

## What it costs
An unrelated read on such a connection can fail in the same way.

## Tests
`a_read_after_the_commit_does_not_wait_for_its_own_request`.

## Why that read is not answered
After the `COMMIT`, the pool may give the connection to another thread, whose `SELECT` of that row has the same bytes. To answer it from the joined transaction would show that thread a write which may yet abort.
The manual now binds the session to a connection, where its default settings work: `python_sqlalchemy_may_commit_twice_and_read_again_on_a_joined_connection`.

## Since then
That fix and its tests have been replaced: [a connection says at its login that it joins](../postgres-unjoined-writes.md). The tests are `the_rest_of_a_request_neither_reads_nor_writes` and `a_statement_after_the_commit_does_not_wait_for_its_own_request`.
