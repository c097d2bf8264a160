---
state: fixed
---
# A Rust handler's `COPY FROM STDIN`, or a statement with too many parameters, aborts as `failure` with no fault, and is retried.

Found by an independent check.

**Kind:** other: a wrong reason, and needless retries. It takes plain use.

**Promise:** no abort says `failure` without a fault. `COPY` is refused, and any error that the table in `docs/postgres.md` does not name is `vetoed`.

**Steps:** a Rust handler runs `COPY invoices FROM STDIN`. The work runs 17 times in 8 s, and ends as `failure`, "its connection closed". A statement with 66,000 parameters, as a large bulk insert has, is retried too, and ends as `failure`, "error parsing response from server".

**Repeats:** 2 of 2, on PostgreSQL 15 and 18. **Control:** a statement with a typo is vetoed after one run.

**Cause:** `RESERVED`, in `crates/postgres/src/sql.rs`, lacks `copy`, so the statement is sent and its connection breaks. `reason`, in `reasons.rs`, takes any driver error whose source is an `io::Error` for a cut connection, but `tokio-postgres` uses that type for messages that it cannot encode or parse too.

**Fix:** `COPY` and too many parameters are vetoed before they are sent. A message that the driver cannot encode or read is no longer taken for a cut connection.

**Test:** `a_statement_that_cannot_be_sent_is_vetoed`.
