---
state: open
kind: wrong answer
note: >
  It takes two commits of that session within one statement. Writers that use the adapter wait.
---
# A PostgreSQL aggregate or join can count a row that a session which bypasses the adapter adds and removes while that statement runs

Found while [the wider case](postgres-outside-row-is-a-phantom.md) was being fixed.

## The cause
The adapter locks the rows that have the wanted values, runs the statement, and looks for new rows. Each of the three has its own snapshot. A row that is committed between the first two, and deleted before the third, is seen only by the statement. A later read in the same transaction may then disagree with it.

## Why it is open
| option | verdict |
| --- | --- |
| Let the statement lock what it sees | PostgreSQL allows no `FOR SHARE` with an aggregate, or on the nullable side of a join |
| Give the statement and the look one snapshot | At `READ COMMITTED` two statements cannot share one, and a higher level would miss acknowledged commits |
| Lock the table | It is right, and it is how [one indexed read stopped all writers](../postgres-values.md) |
| Rewrite the statement, so that it reads only the locked rows by their addresses | It should work, and was not built. It needs each table's place in the text, and a new plan for each run |

So no proof says that it cannot be fixed.

## Tests
`an_outside_row_that_comes_and_goes_within_one_statement_is_not_counted` is expected to fail.
