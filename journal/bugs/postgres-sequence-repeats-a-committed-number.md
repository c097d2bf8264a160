---
state: fixed
---
# A committed `nextval` was given again after a crash of PostgreSQL

Found by an independent check.

## The cause
A transaction that had only drawn a number passed for a reader, and committed without a force.

## The fix
A transaction that has locked a sequence is prepared. A synchronous commit would not do, since the record that reserved the number may be another transaction's.

## What it costs
Two fsyncs for such a transaction.

## Tests
`a_committed_number_of_a_sequence_is_not_given_again_after_a_crash`.
