# A PostgreSQL function that inserts into one table and then reads another's currval can get the number of an undone statement, and commit it.

Found by an independent check. Open.

**Kind:** wrong answer.

**Steps:** A transaction inserts task 1. It calls a function that writes an audit row, reads `currval('tasks_id_seq')`, and inserts a task from a table that is not locked yet. The function gets 2.

**Cause:** `USES` in `numbers.rs` exempts a function that inserts before its first `currval`, whichever sequence that draws from. Without the exemption, [ordinary functions are vetoed](functions-own-currval-is-vetoed.md). A fix must tell which sequence the insert uses.

**Test:** `an_insert_into_another_table_hides_no_wrong_currval` is expected to fail.
