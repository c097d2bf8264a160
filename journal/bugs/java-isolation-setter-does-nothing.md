---
state: fixed
---
# `setTransactionIsolation` in a Java transaction on MariaDB succeeds and does nothing

Found by an independent check.

**How it showed.** Two transactions asked for `SERIALIZABLE`, and one's update was lost.

**Cause.** The branch had started, so the level applied to the next transaction.

**Fix.** A branch starts with the first call that needs it, so an early setter works. A late one fails with SQLSTATE 25001.

**Cost.** A program that sets a level too late now hears of it.

**Tests.** `isolationSetterTakesEffectOrIsRefused`.
