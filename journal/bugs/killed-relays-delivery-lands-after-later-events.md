---
state: fixed
---
# After a relay is killed, its slow delivery runs on, and lands after later events.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Killing a process never costs a right answer. Events go one at a time, and those that were published under one lock keep their order.

**Steps:** A relay gets SIGKILL during a delivery that takes 10 s. A new relay delivers events 1 to 3. The old command then delivers 1, which stays the last. It is a repeat with its old id. The journal's entry on SIGHUP mentions this, but the manual and the known issues do not.

**Repeats:** 2 of 2.

**Control:** With SIGTERM they arrive as 1, 2, 3.

**Cause:** `run` in `crates/cli/src/relay/sinks.rs` kills the command's group only from the relay itself. Nothing ties the command to the relay's life, or makes the next relay wait for it.

**Fix:** each delivery has a watchdog, a shell that reads a pipe from the relay and kills the command's process group when that pipe ends. The command's process tells it the group before it executes anything, so no moment is uncovered. `PR_SET_PDEATHSIG` would reach only the command, and not its children. The command stays its group's leader, since `timeout` would otherwise leave the group.

**Cost:** one more process for each event that goes to a command.

**Test:** `a_relay_that_is_killed_leaves_no_process_behind`. In `a_relay_that_is_killed_repeats_whole_events_with_the_same_ids` the reader now has a session of its own, so that it still reads its event after the relay's death.
