---
state: fixed
---
# Slow servers of one cycle were hidden in turn, so that no sweep saw it whole

New.
Found by the independent check of [another fix](paused-bystander.md).

## How it showed
Four servers each answered every `Check` after 600 or 750 ms. Of 60 rings through them in memory, five still stood after 3 s.

## The cause
It came with the fix for [a paused server](paused-bystander.md). A server that had owed an answer for 300 ms was hidden, however long it usually took. Each is asked about every second sweep, so one or another was hidden from them all.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

A server is hidden when its answer is 300 ms later than its last ones were. Those count for 1.2 s at most.

## What it costs
A server that was slow and is then paused is shown for up to 1.5 s, and may delay a cycle of others by that much.

## Tests
`slow_servers_are_not_hidden_in_turn_while_their_cycle_stands`, and `a_slow_server_that_is_then_paused_keeps_no_cycle_of_other_servers_standing` for the other side.

## An independent check
The first test fails with this fix and that for late answers both undone. Forty more rings with answers after 0.3 to 0.78 s were all broken within 3 s.
