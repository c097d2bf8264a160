---
state: fixed
---
# A PostgreSQL aggregate or join can count a row that a session which bypasses the adapter adds and removes while that statement runs

Found while [the wider case](postgres-outside-row-is-a-phantom.md) was being fixed.

## The cause
The adapter locked the rows that have the wanted values, ran the statement, and looked for new rows. Each of the three had its own snapshot. A row that was committed between the first two, and deleted before the third, was seen only by the statement.

## The fix
| option | verdict |
| --- | --- |
| Let the statement lock what it sees | PostgreSQL allows no `FOR SHARE` with an aggregate, or on the nullable side of a join |
| Give two statements one snapshot | At `READ COMMITTED` they cannot share one, and a higher level would miss acknowledged commits |
| Lock the table | It is right, and it is how [one indexed read stopped all writers](../postgres-values.md) |
| Rewrite the statement, so that it reads only the locked rows | It needs each table's place in the text |
| **Make the look and the statement one statement** | Chosen. The statement becomes a subquery, under a condition that counts the rows and fails if there are more than were locked |

## What it costs
Such a statement is planned anew for each run, as a join was already. The wrapper takes one round trip to parse, and the look that it replaces took one or more. A statement that finds a row for each of its unique keys is not wrapped. None of this was timed.

## Tests
`an_outside_row_that_comes_and_goes_within_one_statement_is_not_counted`.
