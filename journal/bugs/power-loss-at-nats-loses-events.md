---
state: fixed
---
# A power loss at NATS loses events that the relay has deleted

Found by an independent check.

**How it showed.** Twenty events were acknowledged and deleted. After the power loss nobody had them.

**Cause.** JetStream acknowledges before it syncs, by default up to two minutes.

**Fix.** The store holds each event with a receipt. After 150 s, or when NATS has restarted, the relay checks that the stream has it, and otherwise sends it again. Refusing unsafe streams was no option, since NATS tells a client nothing of its sync interval.

In a cluster a loss is noticed only later, so the event comes out of order. [Clusters and leaf nodes needed more](../relay-proofs.md).

**Cost.** One more small record for each event, and 150 s of events in the store. A full store has no room for receipts, and then delivers one batch in each 150 s.

**Test.** `events_that_nats_loses_before_its_sync_come_again_and_are_deleted_once_they_are_safe`.
