---
state: fixed
---
# A Java transaction can see half of a commit if the proxy writes its table through a function that a default, check, policy or view calls for a definer

Known from reading the code, and reproduced by its test.

**How it showed.** A definer inserted a row, whose default called a plain function that wrote another table. The pool did not [veto that table](java-pool-misses-the-proxys-indirect-write.md).

**Cause.** The search followed only the calls in functions' bodies, and triggers.

**Fix.** It also follows what `pg_depend` says of those four, and of a column's domain and a trigger's `WHEN`, which an independent check found missing. For a view or a policy, a definer that only reads counts too.

**Cost.** A longer query, in a database that an adapter or proxy uses. Calls through an operator, a cast, or a domain inside another type are still not followed. No such writer was tried.

**Test.** `functionThatDefaultOrViewCallsForDefinerCountsAsWriter`.
