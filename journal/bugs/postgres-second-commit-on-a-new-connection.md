# Through the PostgreSQL proxy, a request's write on a connection that has never joined commits by itself

Found by an independent check. Open.

## The cause
The proxy cannot tell it from a migration's. On a connection that has joined, it [is refused](postgres-second-commit-stands-alone.md), unless the join ended with an error. After 10 s, that holds only on the same connection, and while the transaction lasts.

## Why it is open
`amalgam.unjoined_writes = refused` in a service's connection string closes it. As the default, that would refuse every migration and `psql` session.

## Tests
`a_requests_write_on_a_new_connection_does_not_commit_by_itself` is expected to fail.
