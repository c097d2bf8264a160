---
state: fixed
---
# A `SET` through the PostgreSQL proxy vetoed its transaction if PostgreSQL had just crashed

Found by an independent check, which killed PostgreSQL under a Django service that says `SET LOCAL` in each request.

## The cause
The proxy checks a setting on its own connection, outside the transaction. It took any error from there for the client's mistake, so `transact` did not try again.

## The fix
An error that says that PostgreSQL is away aborts as a `failure`, as it does for any other statement.

## Tests
`a_setting_that_fails_since_postgres_is_away_aborts_as_a_failure`.
