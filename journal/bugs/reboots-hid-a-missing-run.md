---
state: fixed
---
# Three restored disks lost a commit unnoticed if any machine rebooted again before the fourth replica was heard

G5.

Found by its fixer, by reading, and then shown by a story.

## How it showed
Three hosts were restored to before a run that the fourth replica had met, and in which they had made a commit. They rebooted once more before they reached it, and the group opened without that commit.
So it did if the fourth rebooted between hearing them and being heard, or if the backups were restored to other machines.

## The cause
[The evidence](old-disks-that-lack-a-run.md) covered only the last start, and was kept in memory. A replacement was exempt.

## The fix
Each replica keeps with its promises the spans of incarnations that it has *skipped* since it last passed the gate, and the earlier runs that it has *met* in each seat since that seat was last current.
Answers at the gate carry both. A disk without proof that has skipped a run which anybody has met is behind (`replica/group/recovery/evidence.rs`).

One such disk is not counted if the seats are odd, or just after a reopening. There it would make a majority with laggards or newcomers, and one bad disk must need no operator.

Promises must stay small, so each list keeps its first two and its last two. A run is overlooked only if it falls between those, which takes two starts that never passed the gate before it, and two more after it.

## What it costs
Two optional fields in promises and in answers at the gate, which are empty once all have passed. No write is added. Two bad disks beside a laggard [wait for the operator](two-bad-disks-beside-a-laggard.md) in a few more histories.

## Tests
`nor_does_it_if_those_three_reboot_again_before_they_meet_the_fourth`, which was expected to fail, `nor_however_often_all_four_reboot_before_the_fourth_is_heard` and `nor_if_those_three_are_restored_to_other_machines`.
`one_disk_that_lacks_a_run_needs_no_operator_beside_laggards_however_often_it_reboots` guards the exception, and `power_losses_and_cuts_alone_never_ask_for_an_operator` passes unchanged.

## An independent check
On real processes, three hosts were restored to before a run that the fourth had met, and any of the four were then restarted or rebooted up to six times. In 20 random histories the group never opened.
Two attempts to make a stale list of skipped runs ask for an operator beside one lost disk both opened by themselves. Restores to other machines were only read.
