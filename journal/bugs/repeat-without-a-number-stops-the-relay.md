---
state: fixed
---
# One repeat that NATS answers without a number stops a topic for good

Found by an independent check.

**How it showed.** An acknowledgement was lost while a clustered stream with `interest` retention had no consumer. No later event arrived, even after a restart.

**Cause.** NATS answered the repeat with `"seq": 0`. The relay kept that as a receipt, NATS refused to look up number 0, and that error came before each delivery.

**Fix.** An event with number 0 is held, and sent again until it gets a number. And any receipt that cannot be checked is replaced by sending its event again.

**Tests.** `a_repeat_that_gets_no_number_holds_up_no_later_event`, `a_receipt_that_cannot_be_checked_holds_up_no_later_event` and `events_that_no_consumer_wants_are_deleted`.
