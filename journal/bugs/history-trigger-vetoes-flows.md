---
state: fixed
---
# Flows that update different rows are vetoed if a trigger inserts into one table of history

Found by an independent check.

**Cause.** New rows commuted only if the statement began with `INSERT`. Those of an `UPDATE`'s trigger counted as a change of their whole table.

**Fix.** New rows commute, whichever statement makes them, unless it has `ON CONFLICT`.

**Test.** `flows_may_change_rows_of_their_own_whose_trigger_keeps_a_history`.
