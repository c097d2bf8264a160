---
state: fixed
---
# Unless told otherwise, the PostgreSQL adapter does not verify its server, and goes on without TLS

It was a known limit, and an independent check called it a hole.

**Cause.** The default `sslmode` was `prefer`, as in libpq. Whoever sat between the service and its database could read and change their traffic. The drivers behind Java's pools have such defaults too.

**Fix.** Without an `sslmode`, the adapter and the proxy hold each server that is not on loopback to `verify-full`. They judge by the address that they dial, and not by its name. So a database with a public certificate needs no change, and any other gets no login until its operator has chosen. The machine's own public address does not count as loopback, since a rule of the firewall may send that elsewhere.

A pool in Java cannot change its driver's options. So it refuses a URL that names another machine and makes no choice about TLS. MariaDB's driver 2 and wrappers show their URL only once connected, so they send one login before the refusal.

**Cost.** An upgrade step for a database on another machine whose address has no `sslmode`. Java sees only the URL, so a choice by a setter that the URL does not show needs `-Damalgam.uncheckedLinks=true`.

**Tests.** `a_server_on_another_machine_is_verified_by_default`, `by_default_another_machine_without_tls_gets_no_login`, and Java's `databaseOnAnotherMachineGetsNoLoginUntilItsTlsIsChosen`. No test has a second machine, or the drivers of MariaDB 3 or MySQL.
