---
state: fixed
---
# A simple write could commit a number from an unlogged sequence, which a crash then gave out again

Found by an independent check.

## How it showed
Two committed invoices had the same number.

## The cause
The vote looked at a transaction's sequences only if the statement that named `nextval` had written nothing. It also missed a join, a domain's default, and a default that names its sequence as text.

## The fix
It looks whenever a statement names `nextval`, and for any default that uses a sequence if the database has an unlogged one. The same look now follows `LOCK`, which could name the table of commits unnoticed.

## What it costs
One lookup at the vote of such a transaction.

## Tests
`no_keyed_statement_commits_a_number_of_an_unlogged_sequence` and `a_lock_on_the_table_of_commits_is_vetoed_beside_keyed_writes`.
