---
state: fixed
id: H8
---
# One call that waited for many keys stopped a Rust store for minutes

H8.
Found by the independent reviews of `7223469`.

## How it showed
A handler asked at once for 120,000 keys that another transaction held. The store answered nobody for over two minutes.

## The cause
Each request, grant, withdrawal and check walked all the waits of its transaction.

## The fix
The lock table finds a transaction's waits by claim, key and ticket. The store and `Waits` index their waiters likewise, and repeated requests for one key move as a whole when the first is withdrawn.
The Python table was indexed already.

## What it costs
Three small tables for each transaction that waits, and none for one that does not.

## Tests
`many_waits_of_one_transaction_are_made_granted_and_withdrawn_without_a_walk`. It takes the place of the first reproducer, which compared two short times and would not be steady on a busy machine.

## An independent check
The first reproducer, which compares two times, passes as well.
