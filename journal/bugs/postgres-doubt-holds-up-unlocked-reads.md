---
state: fixed
---
# One transaction in doubt holds up every unlocked statement of its PostgreSQL service

Found by an independent check.

## The cause
Such a statement must see all acknowledged commits, and takes no lock that would show which it needs.

## The fix
After 200 ms it is parsed in a savepoint, which shows its tables. It goes on if no unfinished transaction has written those, or the keys that it names.

[A later fix](postgres-doubt-holds-up-other-tables.md) tries the statement in place of parsing it.

## What it costs
A statement that must wait now holds a connection meanwhile.

## Tests
`a_transaction_in_doubt_holds_up_no_unlocked_read_of_other_rows` and `a_transaction_in_doubt_holds_up_only_the_unlocked_statements_that_could_miss_it`.
