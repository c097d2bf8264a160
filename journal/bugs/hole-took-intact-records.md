---
state: fixed
---
# One rotten frame could cost a replica many records that were intact

New.
Found by the independent check of [another fix](rot-on-every-disk.md).

## How it showed
A copy that was set aside lost all its records with the one frame that said so, and nobody has another. A hole just before a change of members cost a replica all its earlier records.
With such a hole on each disk of the group, those were on none.

## The cause
The readback knew of a copy only from that frame. And it feared that any hole before a new epoch had held the making of a replica, although format 5 notes where that happens.

## The fix
A copy notes where it was set aside, and the readback acts on that if the frame is gone. It distrusts what lies before a hole only if an earlier version wrote that segment, and the log has been reopened or founded anew.

## Tests
`a_copy_keeps_its_records_although_the_frame_that_set_it_aside_has_rotted`, `a_hole_before_a_change_of_members_costs_only_the_records_in_it` and `a_void_replicas_records_do_not_fill_the_holes_of_its_successor`.

## An independent check
By reading only: copies that share a name or a group, a copy that was dropped, and a frame below the floor. No flaw was found.
