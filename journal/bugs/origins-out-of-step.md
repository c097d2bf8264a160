---
state: fixed
---
# After a reopening or two moves, a daemon that restarted could take itself for another copy

New.

Found by an independent reader of [an earlier fix](own-origin-lost-in-a-move.md), and then shown by stories.

## How it showed
A guardian's daemon restarted beside a dead host, and waited at the gate for that one, so three well replicas of four decided nothing. Before that, either its replica had been voided in a seat that it kept,
or it had left the group and returned while another member was cut off.

## The cause
The others named an [origin](unheard-resumption-steps-over-a-copy.md) that its new replica did not know, with the count of its own incarnation. So it started over as a replacement, which must hear everybody.

## The fix
A replica that replaces a void one takes over its origin. A member that skips epochs keeps the origin of another host only if that still has the same seat, by the same ticket.

## What it costs
Nothing.

## Tests
`nor_when_its_daemon_restarts_later_beside_a_dead_host` and `nor_is_it_taken_for_another_copy_by_a_member_that_has_missed_its_leaving_and_return`.

## An independent check
On real processes a guardian left a group and returned while another member was cut off or down. Then one host died, and the other daemons restarted in turn.
All eight histories went on committing, and the earlier build stalled in three of four. The case of a void replica was only read.
