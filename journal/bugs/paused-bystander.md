---
state: fixed
id: H7
---
# A paused server kept a cycle standing in which it had no part

H7.
Found by the independent reviews of `7223469`.

## How it showed
A victim was in two cycles, and a server of the shorter one was stopped. The other, whose servers all ran, ended as `timeout`.

## The cause
The daemon went on showing the paused server's waits. Every sweep accused the victim of the same cycle, and every confirmation was abandoned.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

A server whose answer is 300 ms overdue has its waits hidden until it gives one (`crates/deadlock/src/witnesses.rs`). While sweeps come, each server with waits is sent an empty `Check` twice a second, so several paused servers are found together.

## What it costs
Two small notices a second for each server whose waits last. A cycle through a server that has just slowed down may miss some sweeps.

## Tests
`paused_servers_keep_no_cycle_of_other_servers_standing`, with six of them, and `a_server_that_has_missed_checks_is_heard_again_once_it_answers_one`. In the first reproducer the cycle now ends as a deadlock after 0.6 s.

## An independent check
The first reproducer passes. The fix let [slow servers be hidden in turn](slow-servers-hidden-in-turn.md), and missed [a paused server with no room for a check](paused-server-without-room.md). Both are fixed.
