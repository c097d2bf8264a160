---
state: fixed
---
# A flow may change a row that another has read, by an unlocked function or by giving it another key

Found by an independent check.

**Cause.** An unlocked `SELECT` counted as a read unless calls overlapped, although a function in it may write. So two [flows](../flows.md) that took turns lost an update. And `UPDATE t SET id = 77 WHERE id = 0` counted only for row 0, although another flow had found no row 77.

**Fix.** Once another flow has used any rows, an unlocked statement is measured as a locking one is. An update of the key by which it names its rows counts for its whole table.

**Tests.** `two_flows_lose_no_update_that_an_unlocked_function_makes` and `a_flow_gives_no_row_a_key_that_another_has_looked_for`.
