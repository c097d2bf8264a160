---
state: fixed
id: S7
---
# Any user of a database could keep its service from starting, with one `PREPARE`

S7.
Found by the independent reviews of `7223469`.

## How it showed
A role with no grants read the service's name from `pg_stat_activity`, and prepared an empty transaction under it. The service then failed at every start.

## The cause
The janitor tried to roll the entry back, was not allowed to, and took that for the end of the sweep.

## The fix
An entry without a promise is left alone if the service cannot take its owner's role. The check for [a second service](postgres-second-service.md) likewise counts only roles that may write the adapter's table.

## Tests
`a_stranger_who_prepares_under_our_name_stops_nothing`, which is the first reproducer with a forged rival added.

## An independent check
Tests found two more ways for a stranger, both since fixed: [the name of an old commit](postgres-strangers-old-name.md), and [making the adapter's table first](postgres-strangers-table.md).
