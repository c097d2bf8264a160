---
state: fixed
---
# A reader whose machine is rolled back can hear `committed`, and then `failure` for the same transaction

Found by the audit, which then excused it.

## How it showed
The snapshot was taken during a transaction that only read. Its owner was told that it had committed. After the rollback it asked to commit again, and was told of a failure. With no fault at all, `outcome` said "aborted, or changed nothing" of every reader.

## The cause
No log recorded a reader's commit. Its root had only a checksum proved.

## The fix
[A later one](power-loss-erases-a-readers-commit.md) has replaced this: a reader is now said to have had no effect.

Every commit now logs its decision. A reader's is proved in place of that checksum, and reaches the disks with the next force, within a second. Once it is logged, only the log decides, as for a writer.
So a reader's commit outlives a rollback or the death of its host.

It is forgotten only if most of the group lose their memory within that second. `outcome` then says "aborted, or changed nothing", which is true. To say more would take a force for each reader.

## What it costs
A few bytes for each reader. A transaction that made no call now waits for a proof too.

## Tests
`no_rollback_changes_what_is_said_of_a_reader` and `a_transaction_that_changed_nothing_has_had_no_effect_whether_or_not_its_birth_host_dies`.
