---
state: fixed
---
# In a PostgreSQL database with some hundreds of triggers, each statement that is unlocked or not keyed takes over a second, so ordinary transactions time out.

Found by an independent check.

**Kind:** hang or crash.

**Promise:** A service keeps its driver and its ORM, and what worked in the last release still commits.

**Steps:** Debian's PostgreSQL 15 on its defaults has 400 tables, each with a one-line trigger, and is analyzed. A joined transaction runs `SELECT count(*)` on another, empty table 15 times. It times out after 10 s; before it committed in 0.5 s. One such statement takes 0.18 s with 200 tables, and 1.3 s with 400. With 600 tables and views, under load, it took 1.3 to 5 s, even for an unlocked read by key.

**Repeats:** 3 of 3. The code of 1b8ef2bc does not have it.

**Control:** With `jit = off` it commits in 0.8 s.

**Cause:** `Code::after` runs the recursive query `REACHED` after each such statement. Its estimated cost grows with the catalog and passes PostgreSQL's thresholds for JIT, so it is compiled on every run. The adapter never turns `jit` off for its own queries. Without JIT a statement still takes 40 ms with 400 tables, and 3 ms with none.

**Fix:** The adapter follows calls by the catalog's indexes, in place of one recursive query that PostgreSQL compiled each time. The check's transaction now takes 0.4 s.

**Test:** None, since only its speed differs.
