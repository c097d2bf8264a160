---
state: fixed
---
# The relay deletes an event whose repeat NATS has not synced, if that has the number of the lost message

Found by an independent check.

**How it showed.** NATS loses its tail, and the repeat gets the same number. The relay dies before it has recorded the new receipt. The next one finds the event under the old receipt, which is due, and deletes it. A second power loss before the sync then loses it.

**Cause.** A receipt's age was taken for its message's.

**Fix.** If the stream's time for the message is later than the receipt's, the wait begins anew. A stream whose clock is ahead thus has its events held twice as long. This relies on NATS's clock being behind the relay's by less than NATS takes to restart.

**Test.** `a_repeat_with_the_number_of_the_lost_message_is_held_for_its_own_sync`.
