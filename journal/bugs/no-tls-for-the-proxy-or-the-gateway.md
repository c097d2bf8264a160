---
state: fixed
---
# The PostgreSQL proxy, its link to the database and the gateway have no TLS

It had never been built. The proxy and the gateway now take `--tls-cert` and `--tls-key`, and then serve no client without TLS.

The link follows libpq's `sslmode`, with one difference. Given `sslrootcert` and `prefer`, libpq goes on in the clear if the certificate is wrong. That is refused here.

**Tests.** `crates/cli/tests/postgres/proxy/tls.rs`, against PostgreSQL and `psql`.
