---
state: open
kind: security
note: >
  Say `sslmode=verify-full` for a database across a network that you do not trust.
---
# Unless told otherwise, the PostgreSQL adapter does not verify its server, and goes on without TLS

It was a known limit, and an independent check called it a hole.

## The cause
The default `sslmode` is `prefer`, as in libpq. Whoever sits between the service and its database can read and change their traffic.

## Why it is open
No fix was tried. The adapter could refuse an address that names another machine and no `sslmode`. That would stop each such service at its upgrade, until its operator had chosen a mode.

## Tests
`a_server_on_another_machine_is_verified_by_default` is expected to fail.
