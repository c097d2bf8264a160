---
state: fixed
---
# A function that inserts a row and uses that row's own currval is vetoed, if its transaction has drawn from that sequence before.

Found by an independent check.

**Kind:** other.

**Promise:** Valid SQL works. The manual vetoes only a `currval` that would give a number of an undone statement, and this one would not.

**Steps:** One transaction inserts an order, and then calls a function that inserts another and says `INSERT INTO lines SELECT currval('orders_id_seq'), price FROM prices`. The call is vetoed with "lastval or currval could give a number that was drawn by another call".

**Repeats:** 2 of 2 runs at e50dfd9a, on PostgreSQL 15. It passes at f5844a5e.

**Control:** the first insert is left out. That commits, with the right number.

**Cause:** by reading, the trial is undone to lock `prices`, `note_undone` in `numbers.rs` marks the sequence as spoiled, and `numbers_for` refuses the second run, although that would draw a new number before it reads one.

**Fix:** A function that inserts or draws a number before it uses one is not checked. So one that does that, and then uses its caller's number, can still be misled.

**Test:** `a_function_may_use_the_number_that_it_has_drawn`.
