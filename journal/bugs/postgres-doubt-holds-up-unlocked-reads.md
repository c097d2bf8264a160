# One transaction in doubt holds up every unlocked statement of its PostgreSQL service

Found by an independent check. Open.

## The cause
Such a statement must see all acknowledged commits, and takes no lock that would show which it needs.

## Why it is open
It could wait only for the writers of its tables, if it ran on trial first as a locking statement does. That was not tried.

## Tests
`a_transaction_in_doubt_holds_up_no_unlocked_read_of_other_rows` is expected to fail.
