# The loss of the last page of three logs stalled their groups

L5. Fixed.

## How it showed
If three hosts of a group stopped, and on each the last page of the log could not be read or its file was gone, their groups waited for the last resort. A commit that was on just those three pages was lost.

## The cause
That page was the only place on its disk that showed whether a force had followed the one before.

## The fix
To outlive the loss of any one file, a force must change two before it counts. So on a host with guardians each force also goes, at the same time, to a *mirror*: the same offset in the file of the next segment, which is still a spare.
That takes no room. A start that meets damage puts the mirror's frames back, or makes the file anew, if no frame is then missing. Each start makes the two alike.

A second write of the ends alone would have been as many writes, and fewer bytes. But it would only have shown that commits were lost, where the mirror has them.
A note in the page after the last needs no second write, but goes with its file. One that is written when the log comes to rest helps only an idle log.

A log is still a lost disk if the mirror is damaged in the same place, if its disk was too full for a spare, or if it stopped between a seal and the next segment's first force.

## What it costs
COSTS

## Tests
`the_loss_of_the_last_page_of_three_logs_stalls_nobody`, `the_loss_of_the_last_page_or_file_of_all_three_disks_with_a_commit_loses_nothing`, and those of `log/tests/mirror.rs`, which cut the mending short at each step.
Three tests of salvage now harm the mirror too, or it would mend what they aim at. So does the audit, except in `last_pages_are_lost_with_no_operator`, which is no longer expected to fail. `an_unknown_format_is_refused` now tries format 8.
