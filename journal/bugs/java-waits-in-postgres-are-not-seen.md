---
state: fixed
---
# A cycle through a Java pool for PostgreSQL lasts until a deadline

Known from reading the code, and reproduced by its test.

**How it showed.** Its members aborted as `timeout`.

**Cause.** Only MariaDB's waits were read.

**Fix.** The pool reads `pg_blocking_pids`. Advisory locks spell each session's branch, since `application_name` is the program's to use.

**Cost.** A few queries every 50 ms while a statement is slow.

**Tests.** `cycleThroughTheTurnInPostgresIsBroken`, `cycleThroughRowOfPostgresIsBroken`.
