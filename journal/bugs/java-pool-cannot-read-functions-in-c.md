---
state: fixed
---
# A Java transaction can see half of a commit if the proxy writes its table through a function in C that borrows another's rights

Known from reading the code, and reproduced by its test.

**How it showed.** The proxy's role had no right on the table, but called a `SECURITY DEFINER` function, which led to a function in C, or to a plain trigger's dynamic SQL, that wrote it. The pool did not [veto that table](java-pool-misses-the-proxys-indirect-write.md), and the proxy takes no turn.

**Cause.** The catalog does not say what such code does, and the pool took it for harmless unless it was a definer itself.

**Fix.** A volatile function in C, and any with dynamic SQL, counts as a writer of all that its role may write. The search finds the role that it would run as: the owner of the nearest definer, or of the table that a cascade reaches. If the proxy can get there, that role counts as one of the proxy's own. PostgreSQL's own libraries that write no table are excepted by name, so a login function may call `gen_salt`.

**What was rejected.** To veto all tables for any such code. A dynamic trigger and a cascading key among the proxy's own tables would have stopped every pool. To have the proxy take the pools' turn would make all its commits wait for any Java transaction.

**What went wrong at first.** The planner took the new query for a long one, and compiled it for 1.8 s after each statement. It now runs with `jit` off.

It also [vetoed too much behind a cascade](java-word-in-a-trigger-vetoes-every-table.md).

**Cost.** Only in a database that an adapter or proxy uses. A harmless library of a third party, behind a definer that the proxy may call, vetoes all tables of that definer's owner. Each statement has one more round trip. The check took these milliseconds without planning, in three runs on a busy machine:

| catalog | before | after |
| --- | --- | --- |
| 1,000 tables and functions | 2.9, 1.4, 2.3 | 8.1, 6.2, 2.0 |
| and a dynamic trigger on 200 of them | 5.8, 4.0, 4.0 | 28, 22, 7.8 |
| and 51 definers | 9.3, 7.4, 5.8 | 111, 37, 24 |

**Tests.** `tableThatCompiledCodeWritesForTheProxyIsVetoed`, and `opaqueCodeCountsAsWriterOfAllThatItsBorrowedRoleMayWrite`.
