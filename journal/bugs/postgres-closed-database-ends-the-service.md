---
state: fixed
---
# The service exited if it started while its database allowed no connections

Found by an independent check.

## The cause
It took that error for a lasting refusal. On PostgreSQL 13, its error also named a setting and not the version.

## The fix
It waits. And it checks the version first, which has no test, since the tests have no such server.

## What it costs
Nothing.

## Tests
`a_service_waits_for_a_database_that_allows_no_connections`.
