---
state: fixed
---
# A move that was under way gave a seat to a host that had just been drained

New.

Found by an independent tester of the operator's commands, on real processes.

## How it showed
`fleet drain` said that a host guarded nobody while that was still copying a log. Seconds later it had the seat, and a sound guardian had given it up. Nothing was lost.

## The cause
A move asked only at its beginning whether its newcomer was active.

## The fix
A leader that gets a map in which its newcomer is not active abandons the move, and `fleet move` then fails at once. A handover that it has already proposed still stands, for the one round trip that it takes, and the seat is then moved again.

## What it costs
Nothing.

## Tests
`a_move_ends_if_its_newcomer_is_drained_while_it_copies`.

## An independent check
On real processes the first case passes. Of 30 drains that raced with a move under load, one returned and the host then had the seat. That fits the handover that is already proposed, but was not traced.
The command `fleet move` is not told that its move was abandoned. It says that the host is copying the log until its time is up.

`fleet drain` now also waits while any leader holds a handover that names the host. The race was not reproduced, and has no test.
