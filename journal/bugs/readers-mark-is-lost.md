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

## What could be done
A force for each reader would end the first case, and with it the point of a read-only vote. The SDKs could also say `unchanged`, as the gateway does, which is a new error for every program. Neither was tried.

## Tests
`a_readers_mark_outlives_a_power_loss`, which is expected to fail.
