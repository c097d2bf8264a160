---
state: fixed
---
# Through a Java pool, a row outlives its abort if a routine that is granted to PUBLIC writes a MariaDB table without XA

Found by an independent check.

**How it showed.** The pool accepted the user, the rollback was clean, and the row stayed.

**Cause.** The pool looked for other users' routines in `information_schema.ROUTINES`, which leaves out those that only `PUBLIC` may run. It also exempted all routines in `sys`, where anybody may have put one.

**Fix.** Each routine in `SHOW GRANTS` that the catalog does not list counts as another user's. Routines in `sys` are judged like any other. MariaDB's own there run with their caller's rights, and so pass.

**Cost.** A hidden routine is refused even if it has `SQL SECURITY INVOKER`. Granting it to the user by name lets the pool see that.

**Test.** `routineThatEverybodyMayRunIsRefusedUnlessItIsNamed`.
