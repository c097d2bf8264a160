---
state: fixed
---
# The PostgreSQL adapter served a dump that was only partly loaded, if it did not recognize the loader

Found while the search for loaders was being removed.

## The cause
It took a load for over once no session looked like `pg_restore` or `psql`, and every table that it knew had its keys and a row. Another program, or an interrupted load of rows, passed.

## The fix
[The operator says when a load is over](../postgres-loads.md).

## Tests
`a_load_that_no_session_shows_is_served_only_once_the_operator_says_that_it_is_over`.
