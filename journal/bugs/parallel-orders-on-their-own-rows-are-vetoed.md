---
state: fixed
---
# Parallel calls that each insert an order with its lines through SQLAlchemy, and then update their own order, are vetoed although they share no row.

Found by an independent check.

**Kind:** other.

**Promise:** A call is vetoed if it changes a row that another has written since it read that. Programs that follow the last release's manual keep working.

**Steps:** Two parallel calls each add an order with two lines, flush, and set that order's total. Both flush before either goes on. The owner gets `Vetoed`, which is not retried.

**Repeats:** 3 of 3. The code of 1b8ef2bc does not have it.

**Control:** One after the other, they commit.

**Cause:** By reading: SQLAlchemy inserts the lines with `INSERT .. SELECT .. RETURNING`, and `Calls::note` counts the check of their foreign key as a read of all of `orders`. Each update by key then overtakes the other call's read, which the new search finds as a cycle.

**Fix:** A table that a write's code does not name, and on which the transaction has no reader's lock, does not count as read by that call. That was not enough: a new row with a serial key also stood for its whole table. Now only a write that names no key can outdate it.

**Test:** `the_check_of_a_foreign_key_is_no_read_that_a_parallel_call_could_outdate`.
