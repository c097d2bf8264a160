---
state: fixed
---
# A former primary that restarts takes the PostgreSQL service off its sound successor, and the service advises giving commits up.

Found by an independent check.

**Kind:** hang or crash. The service is down for as long as the former primary runs. It takes ordinary faults, and the recommended synchronous standby.

**Promise:** the service never goes back to a former primary, and a connection string's servers are tried in order (`docs/postgres.md`).

**Steps:** `amalgam postgres` has `host=A,B`. A crashes, B is promoted, and the service commits a sale on B. A starts again, as it does when its machine is back. Once the pool makes a new connection, every call aborts as `failure`, still after 20 s. The error says that the database lacks a commit, and offers `--restored-without`, although B is up and has it.

**Repeats:** 2 of 2, on PostgreSQL 15 and 18. **Control:** if A stays down, the service serves.

**Cause:** `Address::open` (`crates/postgres/src/connection.rs`) begins A's tenure, which ends all connections to B, before `history::verify` has looked at A. That check comes after `dial::first_fit` has returned, so B is never tried. This is the other half of `service-returns-to-a-former-primary`, and one fix may mend both.

**Fix:** A server on [an earlier timeline](service-returns-to-a-former-primary.md) is passed over before it can end any connection.

**Test:** `a_former_primary_that_starts_again_gets_no_commit_and_stops_none`.
