---
state: fixed
---
# A user whom the list of callers left out could read any row through the proxy

Found by an independent check.

## How it showed
Outside a join, `RAISE '%', (SELECT ..) USING ERRCODE = '40001'` in a `DO` block sent that user the row. It also read sequences, and a column's commonest values by a name that it put together, or through a view.

## The cause
The proxy ran the statement first, and only then looked at what it had used. It did not look after an error that ends the transaction, and an error frees the lock by which it knows a sequence. For the statistics, it only searched the statement's own text.

## The fix
Such a user's statement is now judged before it runs, so that its running time tells nothing either. PostgreSQL parses it, and it is refused if that locks any table, view or sequence of the user's. So is a block, dynamic SQL, an export to XML, and code that names statistics, large objects or the numbers of sequences. What the database's own functions read is still found afterwards.

## What it costs
Three or more round trips to PostgreSQL for each statement of such a user outside a join.

## Tests
`a_list_of_callers_covers_work_outside_a_join`.
