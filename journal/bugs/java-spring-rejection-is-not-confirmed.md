---
state: fixed
---
# Java's `transact` passes on a stale rejection if Spring has marked the transaction

Found by an independent check.

**How it showed.** It threw "out of stock" after the stock had arrived.

**Cause.** `confirm` threw the mark without asking the daemon.

**Fix.** `transact` asks the daemon and the databases whatever else has doomed the transaction.

**Cost.** One `confirm` more in that case.

**Tests.** `rejectionIsConfirmedAlthoughTheTransactionIsMarked`.
