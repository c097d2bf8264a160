---
state: fixed
---
# A silent database holds a Java commit's rows in a sound one

Found by an independent check.

**How it showed.** `commit` hung, and the other database's branch stayed prepared.

**Cause.** Branches were finished in turn, with no limit.

**Fix.** They are finished side by side, and left to recovery after 5 s.

**Cost.** A change of threads for each branch.

**Tests.** `silentDatabaseHoldsUpNoOther`.
