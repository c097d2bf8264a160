---
state: fixed
---
# If the first server of a connection string goes silent, the PostgreSQL adapter never reaches the promoted second one.

Found by an independent check.

**Kind:** hang or crash. The service is down for as long as the former primary is silent. It takes an ordinary fault, and the recommended synchronous standby.

**Promise:** "A connection string's servers are always tried in order" (`docs/postgres.md`). Calls abort as `failure` only while PostgreSQL is away.

**Steps:** `amalgam postgres` has `host=A,B connect_timeout=2`. A's processes are paused, and B is promoted. psycopg reaches B by the same string in 2 s. After 49 s the service still refuses every client with "PostgreSQL: it does not answer".

**Repeats:** 2 of 2. **Control:** if A crashes, and so refuses connections, the service moves to B at once.

**Cause:** `Address::connect` (`crates/postgres/src/connection.rs`) puts one limit of 5 s around all of `dial::first_fit`, and each new try begins with A. `connect_timeout` covers only the TCP handshake (`dial::connect`), where libpq counts the login too. By reading, a dead machine or a cut link does the same unless `connect_timeout` is set below 5 s, and there is none by default. Each server needs a limit of its own.

**Fix:** The next server is tried after 1 s, while the earlier attempt goes on, so a slow primary is not given up. `connect_timeout` covers the login. Each new connection takes that second for as long as the first server is silent.

**Test:** `a_primary_that_is_silent_does_not_hide_its_successor`.
