---
state: fixed
---
# Two parallel calls of one transaction lose an update in PostgreSQL if one queries its SQLAlchemy object a second time.

Found by an independent check.

**Kind:** loses data.

**Promise:** A call is vetoed if it changes a row that another has written since it read that, and a service keeps its ORM.

**Steps:** Two parallel calls each load an account of 100, check it, look it up again by its key, and say `account.balance -= 10`, with SQLAlchemy's defaults. The second call runs between the first's two queries. Both succeed, the owner is told committed, and the balance is 90.

**Repeats:** 3 of 3. The code of 1b8ef2bc has it too.

**Control:** Without the second query the transaction is vetoed.

**Cause:** `Calls::note` forgets that a read was overtaken once the same columns are read again. But an ORM keeps the values of an object that it has already loaded. A call that has seen both sides of a parallel call's write fits no serial order in any case. The store now forgives a second read only for nested calls; the adapter also does for parallel ones.

**Fix:** A second read excuses only the write of a nested call.

**Test:** the last case of `calls_that_overlap_lose_no_update`.
