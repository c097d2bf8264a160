---
state: fixed
id: H15
---
# A move that could not end was never given up

H15.
Found by the independent reviews of `7223469`.

## How it showed
A newcomer's disk was too small for the log. It stayed full, that host refused its own work, and the dead guardian kept its seat. Or a group stalled during a move, and kept its newcomer from all other groups.

## The cause
Any answer of the newcomer counted as progress. It went on fetching into its log's reserve, and each invitation kept it engaged.

## The fix
A newcomer that is short of space stops fetching, and answers no invitation until it has room. The leader then tries another host, and the half copy is dropped.
After ten seconds in which a newcomer has asked for nothing new, the leader gives it up. If it is the members that lack records, the leader only stops inviting until they have them.

## What it costs
A host whose disk fills in this way still refuses its own work for up to ten seconds, since nobody knows beforehand how much room it has.

## Tests
`a_newcomer_whose_disk_fills_gives_its_copy_up_and_another_takes_the_seat`, `a_copy_that_does_not_grow_keeps_no_other_group_from_its_newcomer` and
`nor_does_a_group_that_has_lost_its_majority_in_the_middle_of_a_move`. In both first reproducers the dead guardian loses its seats.

## An independent check
The first reproducers were run again, and pass. The rest was checked by reading.
