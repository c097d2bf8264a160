---
state: fixed
---
# Java threads that share a transaction's connection lose an update

Found by an independent check. Two threads each read a row, even with `FOR UPDATE`, and wrote it back.

**Cause.** Any thread could run statements in a branch, and those passed no check of flows.

**Fix.** Once a database has given rows to one flow, a statement of any other flow there vetoes the transaction. To refuse all other threads would have been simpler, but threads that only insert lose nothing.

**Cost.** We do not know a statement's rows, so threads that read different rows need `shared` too.

**Test.** `databaseThatOneFlowHasReadIsClosedToAllOthers`.
