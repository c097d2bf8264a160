---
state: fixed
---
# An unlocked PostgreSQL statement missed a commit in an inheriting table, or one that a partition's trigger reads

Found by following a lead of an independent check.

## How it showed
A commit takes over 200 ms to reach PostgreSQL. An unlocked read of a parent table passes it, although it has written a table that inherits from that one. So does an insert into a partitioned table, whose partition has a trigger that reads what the commit wrote.
The lead itself did not hold: what a trigger has written is waited for, also if it is deferred.

## The cause
The adapter parsed the statement to learn its tables. PostgreSQL locks heirs and partitions only when it plans or runs it.

## The fix
They count as its tables, and their triggers as its code.

An independent check found the same with a key whose trailing spaces a `varchar` had cut off. A key that ends in a space now stands for its whole table there.

## What it costs
One more query for a statement that passes a late commit.

## Tests
`an_unlocked_statement_waits_for_a_write_in_doubt_that_no_text_shows`.
