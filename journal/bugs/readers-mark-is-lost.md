---
state: open
kind: wrong answer
note: >
  It takes a rollback together with a power loss, or a plan without retries. Both answers agree that nothing changed.
---
# A rolled-back reader can still hear `committed` and then `failure`, if its group also loses power within a second, or it is a plan

Found by reading, with [the fix for other readers](rolled-back-reader-hears-two-answers.md).

## The cause
The mark of a reader's commit is proved, and not forced. If most replicas lose it, the second history cannot tell that commit from an abort. A plan has no receipt to mark.

Take a root that is rolled back to before its owner asked to commit, and guardians that have lost their memory. They hold the same bits whether or not the first history told its owner `committed`.
So either that answer waits for a disk, or the second history does not say `failure`.

## What was tried
**A force for each reader ends the first case.** It takes one line: in `Coordinator::decide`, drop `&& !cx.is_news_forced()`. The test below then passes.
But every transaction that only read waits for an fsync, against [the saved promise](../../dev/audit/promises.md) that reads force nothing. `a_return_and_a_reader_wait_for_no_disk` and `a_transaction_that_only_read_forces_nothing_unless_its_hosts_were_long_idle` fail. It was not kept, since it undoes [another fix](readers-force-by-default.md) for all readers. It does nothing for plans.

## What is left to try
The second history could say `unknown`, but only for a reader whose term ended while most replicas had lost their memory. Few owners outlive that, so few would notice.
The ledger would have to keep such terms for a day, where it now forgets a gap once that is fenced. Each reply would have to say that the transaction has only read so far, and each SDK to heed both.

## Tests
`a_readers_mark_outlives_a_power_loss`, which is expected to fail.
