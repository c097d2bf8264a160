---
state: bound
---
# Reads that you choose to leave unlocked, in PostgreSQL or Java, can see half of a transaction

Left by [the fix that made reads lock](postgres-reads-show-a-mix.md). The rule: a read that you mark `unlocked`, give a weaker level, or make past Amalgam may see half of a transaction.

## Why it is a bound
Such a read neither stops a writer nor leaves a trace. In one history the transaction goes on to compare its value with another host's, and in the other it only logs it. The adapter sees the same in both, and the user has asked that the second neither wait nor abort. Under default settings every read locks.

In Java, [only the call that opens a pool can ask for that](java-transaction-lowers-its-level.md). A session that bypasses Amalgam is out of its reach.

## Tests
`a_read_that_is_marked_unlocked_may_see_half_of_a_transaction`.
