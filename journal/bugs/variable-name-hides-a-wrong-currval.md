---
state: fixed
---
# A function with a variable named inserted_id gets the currval of an undone statement, and commits a row with the wrong parent.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** A `lastval` or `currval` that would give a number of an undone statement is vetoed.

**Steps:** A transaction inserts task 1, and calls a function that says `DECLARE inserted_id bigint;`, `inserted_id = currval('tasks_id_seq')` and `INSERT INTO tasks (parent) SELECT inserted_id FROM steps`. The step commits with the parent 2, which no row has. Seen once: the same if the function first inserts into an audit table that has no sequence.

**Repeats:** 2 of 2 runs on PostgreSQL 15, and 1 of 1 on 18, at 833244e9. It also shows at f5844a5e. By reading, it had been fixed, and 16232d43 brought it back.

**Control:** the variable is named `parent_id`, and the statement is vetoed. That passes.

**Cause:** `USES` in `numbers.rs` skips a function if `(insert|nextval).*;` matches anywhere before its first `currval`, even in a name or a comment, or for another table. That line trades a needless veto for a wrong value that commits. The safe fix is to take it out, and reopen the bug of the veto.

**Fix:** Only the whole words `INSERT INTO` or `nextval`, outside comments, exempt a function. The exemption stays, since without it an ordinary function that uses its own row's number is vetoed. An insert into another table is [still open](other-insert-hides-a-wrong-currval.md).

**Test:** `a_name_or_a_comment_hides_no_wrong_currval`.
