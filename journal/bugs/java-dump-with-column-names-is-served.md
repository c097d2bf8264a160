---
state: fixed
---
# A Java pool serves a half-loaded MariaDB dump that was made with --complete-insert

Found by an independent check.

**How it showed.** A transaction saw an order without its bill.

**Cause.** The pattern for a loader's statements allowed no column names.

**Fix.** It allows those, `IGNORE` and `REPLACE`. [A dump with a statement for each row is still missed](java-restored-table-is-served.md).

**Cost.** None.

**Test.** `SwitchoverTest.databaseIsRefusedWhileItsDumpIsLoaded`.

**Since then.** The pool looks for no loader. [The operator says when a load is over](../java-databases.md#loads).
