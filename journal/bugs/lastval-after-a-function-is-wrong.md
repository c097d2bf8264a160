---
state: fixed
---
# `lastval()` still stores the wrong number through the proxy if a function drew the right one.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** A statement that is undone and run again takes effect as if once, and a `lastval` that would give an undone statement's number is vetoed.

**Steps:** `SELECT next_order()`, a function that calls `nextval`, gives 501. `INSERT INTO lines (order_id) SELECT lastval() FROM cart` then stores 1, the serial number that its undone trial drew. PostgreSQL itself stores 501.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 388816f0. It also shows at f5844a5e.

**Control:** it calls nextval in the statement itself, and the insert is vetoed. That passes.

**Cause:** `Part::run` calls `note_writer` only if the statement wrote, or has `nextval` in its text. With no writer, `numbers_for` checks nothing. Most draws of a sequence take no transaction id, so they do not count as writes.

**Fix:** Any statement that names no key counts as one that may have drawn a number. Each later one costs a query.

**Test:** `lastval_and_currval_give_no_number_of_a_trial_or_of_another_call`.
