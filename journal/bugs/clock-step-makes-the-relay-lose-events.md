---
state: fixed
---
# After a step of its clock, the relay deletes events that NATS has not synced

Found by an independent check.

**How it showed.** The relay's wall clock stepped ten minutes forward, and NATS lost power three seconds later. Twenty events were in neither the stream nor the store.

**Cause.** The wait for NATS's sync was timed by the wall clock.

**Fix.** A receipt holds the boot's id and the monotonic clock, and only those count. A receipt of another boot or machine, or of 0.4.0, gets a new time, and waits for a whole sync again. A `--drain` that has done that stays, or runs on ever new machines would never delete anything.

**Cost.** Events are held for up to 150 s more after a reboot, and a receipt has about 55 bytes more.

**Test.** `a_step_of_the_wall_clock_does_not_end_the_wait_for_a_sync`, `a_receipt_of_another_boot_or_of_the_last_release_waits_for_a_whole_sync_again`.
