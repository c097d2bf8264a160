---
state: fixed
---
# The last copies of a commit were dropped in silence after a reopening from a ward that had been set back

New.
Found by the independent check of [another fix](false-alert-after-a-reopening.md).

## How it showed
A commit was on the ward and on two guardians, which went down. The ward was reverted to a snapshot with its memory, wrote a few entries, and its log was reopened on a false word.
That may lose the commit from the log, but the two guardians then also dropped their copies when they returned, and raised no alert. A story in memory showed it.

## The cause
A copy counted as holding more than the survivors only if it ended at a later position. A ward that is set back writes other entries in the same term, so its log soon ends as late as theirs.

## The fix
A founding that is not proven names the last entry that was known to be committed, and the checksums of up to 64 that follow. A returning copy that ends among those must match.
One that does not, or that ends in that term beyond the list, is set aside with the alert. The last resort lists them too.

## What it costs
Two optional fields, of up to 270 bytes, in the roster of such a group. A copy that ends more than 64 entries into the survivors' uncommitted tail, but before its end, raises the alert although it may be harmless.
Foundings of earlier builds have no list.

## Tests
`a_commit_that_a_ward_has_written_over_after_it_was_set_back_is_kept_by_those_who_return`, and `a_copy_that_ends_among_the_survivors_uncommitted_entries_raises_no_alert`. For the last resort, `the_last_resort_keeps_a_commit_that_a_ward_has_written_over_after_it_was_set_back`.

## An independent check
The last resort keeps such a copy too, with false branches of five lengths. With the ward among the missing, [two survivors on different branches lost a commit](survivors-on-two-branches.md), and [a damaged copy was still dropped](loose-commit-dropped-after-a-reopening.md). Both are fixed.
