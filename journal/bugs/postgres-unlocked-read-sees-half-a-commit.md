---
state: open
kind: wrong answer
note: >
  So can a session that bypasses Amalgam.
---
# Reads that you choose to leave unlocked, in PostgreSQL or Java, can see half of a transaction

Left by [the fix that made reads lock](postgres-reads-show-a-mix.md).

## Why no fix exists
Such a read neither stops a writer nor leaves a trace. In one history the transaction goes on to compare its value with another host's, and in the other it only logs it. The adapter sees the same in both, and the user has asked that the second neither wait nor abort. Under default settings every read locks.

A session that bypasses Amalgam is out of its reach.

## Tests
`an_unlocked_read_fits_the_other_reads_of_its_transaction` is expected to fail.
