---
state: fixed
---
# A user's trigger that the catalog calls internal read without locks

New.

Found by an independent tester of the clients, by reading.

## How it showed
PostgreSQL 14 is said to mark a partition's copy of its table's trigger as internal. With such a mark, a deferred trigger ran without locking what it read, and a write to the partition passed for keyed.

## The cause
That mark alone told PostgreSQL's own checks from a user's triggers.

## The fix
A trigger whose function is not PostgreSQL's own counts as a user's.

## What it costs
Nothing.

## Tests
`a_users_trigger_that_is_called_internal_still_has_its_reads_locked` sets the mark by hand, since the tests run on version 15.

## An independent check
This was only read, since version 14 was not at hand, and no flaw was seen. On version 15 a partition's deferred trigger ran just once, locked or not.
