---
state: fixed
---
# Damage to a log's last forces passed for a torn tail, although its mirror had them

New.
Found by the independent check of [another fix](last-page-of-three-logs.md).

## How it showed
In a test, three hosts lost power just after a commit, and on each the end of the log then read as zeros. They started without that commit, said nothing, and overwrote the mirrors that had it. One rotten bit in the last force did the same.

## The cause
A start looked at [the mirror](last-page-of-three-logs.md) only once it knew of damage. Until a label names them, 250 ms later, nothing but a page that cannot be read or a missing file shows that the last forces are gone.

## The fix
At a torn tail every start goes on with the frames that the mirror has. Such a force may never have counted, but keeping it is no different from its having reached the log.
A log is damaged if a header in its mirror vouches for a frame that both lack, or if the mirror of the next segment has a header.

## What it costs
A start reads one segment more, and searches two more for headers.

## Tests
`nor_do_zeros_in_place_of_the_last_forces_on_all_three`, `damage_to_the_last_forces_is_not_taken_for_a_torn_tail`, `nor_is_it_if_only_a_damaged_mirror_shows_that_they_had_counted` and `nor_if_only_the_mirror_of_the_next_segment_does`.
`a_start_makes_the_log_and_its_mirror_alike` demanded that a force which only the mirror has is dropped, and now demands that it is kept.

## An independent check
By reading, and nothing was run. No way was found to lose or invent a frame. What is taken from the mirror is on the log's disk before the start goes on, also if it ends in a seal.
A page of the mirror that cannot be read counts as holding nothing. So a tail of zeros in the log beside such a page still passes for torn, but that takes harm to both copies.
