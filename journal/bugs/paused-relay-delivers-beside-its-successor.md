---
state: fixed
---
# A relay that was paused delivers the rest of its old batch after its successor has delivered later events.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Pausing a process never costs a right answer. A topic has one relay at a time, and events that were published under one lock keep their order.

**Steps:** A relay with a command has fetched events 1 to 10, and is stopped with SIGSTOP after two. A second relay takes the topic, and delivers 1 to 11. The first gets SIGCONT, and delivers 3 to 10. So the receiver's last event is 10, for good, and 11 does not come again. The late events are repeats with their old ids, so a receiver that remembers every id is safe, but one that keeps the latest value is not.

**Repeats:** 3 of 3.

**Control:** If the first relay is killed instead, events repeat too, but the last is 11.

**Cause:** `Courier::deliver` in `crates/cli/src/relay/courier.rs` does not look at the claim between events. `keep_claim` learns at once that the topic is taken, but lets deliveries go on for six more seconds.

**Fix:** a relay begins a delivery only within the 5 s of the claim that it made with that fetch. It fetches the rest again.

**What no relay can prevent:** a pause between that check and the receiver's effect. The other hosts cannot tell it from a crash, so one repeat can come late, with its old id. The guide says so. A store also forgets its claims when it restarts, so a second relay that starts just then can overlap with the first for up to 5 s.

**Cost:** one more fetch for every 5 s of a slow batch.

**Test:** `a_relay_that_was_paused_drops_the_events_that_its_successor_has_delivered`, which got two late events before.
