---
state: fixed
---
# The relay deletes events that a work queue on another NATS server has lost

Found by an independent check.

**How it showed.** A server of a cluster lost power before its sync. Of 20 committed events the worker got 10, and the store had none.

**Cause.** A missing message counted as consumed if the stream had reached its number, and the relay's own server had not restarted. A stream that has lost its tail gives those numbers out again.

**Fix.** A missing message is sent again, unless there is proof: see [what proves that NATS has kept an event](../relay-proofs.md).

**Tests.** `events_come_again_if_a_work_queue_has_lost_them_and_given_their_numbers_to_others`. That consumed events still go: `events_that_were_consumed_are_deleted_and_do_not_come_again`.
