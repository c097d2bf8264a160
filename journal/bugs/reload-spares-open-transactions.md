---
state: fixed
---
# A user who was made a reader, or taken off a list, went on writing in an open transaction

Found by an independent check, on real processes.

## How it showed
With another birth host, the transaction wrote and committed after `reload` had returned.

## The cause
The birth host learns an owner's rights once, when the transaction begins. A token, and a request that has joined, are judged only once too.

## The fix
A reload closes a connection that has a transaction under way and has become a reader's, has lost an admin's rights or shows another name. A changed list aborts the calls that its server is working on.

## What it costs
A changed list costs each call under way a retry, also if its caller is still listed.

## Tests
`a_user_who_becomes_a_reader_writes_no_more_in_a_transaction_born_elsewhere` and `a_request_that_has_joined_writes_no_more_once_its_caller_is_off_the_list`.
