# One transaction in doubt holds up every unlocked statement of its PostgreSQL service

Found by an independent check. Fixed.

## The cause
Such a statement must see all acknowledged commits, and takes no lock that would show which it needs.

## The fix
After 200 ms it is parsed in a savepoint, which shows its tables. It goes on if no unfinished transaction has written those, or the keys that it names.

It still waits if it can reach a function of the user's, if the service has restarted since that vote, or if all its reads are unlocked. What was written or may be read is then not known.

## What it costs
A statement that must wait now holds a connection meanwhile.

## Tests
`a_transaction_in_doubt_holds_up_no_unlocked_read_of_other_rows` and `a_transaction_in_doubt_holds_up_only_the_unlocked_statements_that_could_miss_it`.
