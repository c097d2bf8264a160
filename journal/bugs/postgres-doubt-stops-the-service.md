---
state: fixed
id: H21
---
# One transaction in doubt stopped its whole PostgreSQL service

H21.
Found by the independent reviews of `7223469`.

## How it showed
Every statement waited until all that the service had voted for was finished, whichever rows it wanted.

## The cause
A read that takes no lock would otherwise pass a prepared transaction whose commit had been acknowledged.

## The fix
[Reads now lock](postgres-reads-show-a-mix.md), and a prepared transaction keeps its locks, so a statement waits only for its own rows and tables. An unlocked statement still waits for all, and so does one that has failed, before it is tried again.
So does every statement while a change to the catalog is in doubt, since no lock covers that, or a transaction that an earlier run voted for. And if as many want the rows in doubt as the pool has connections, they fill it.

## Tests
`a_transaction_in_doubt_holds_up_only_those_who_want_its_rows`. `a_read_waits_for_a_change_to_the_catalog_that_may_have_been_acknowledged`. `a_read_waits_for_what_may_have_been_acknowledged` is unchanged.

## An independent check
Its test passed again, and reading the change found no way round it.
