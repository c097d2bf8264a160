---
state: fixed
id: L5
---
# Damage to the newest frames of three disks, or a missing file on each, put their data out of reach

L5.
Found while L5, which an independent review had reported, was being fixed and checked.

## How it showed
If three hosts of a group each had damage in their log's last save or after it, or each lost a whole file, they all gave up their logs. Every record was intact on some disk, but no command pieced them together.

## The cause
A start could not tell what the damaged frames had done to its ledgers and promises, and had no way to do without a file.

## The fix
A missing or short file is now a hole like any other. Before the last save it costs only its records.

After it, the start *salvages* the log. Each replica keeps its latest snapshot and the entries that follow from it by their running checksums, and holds the others as *loose* entries. Each force now ends in a frame
that says where every replica's log ends, with a checksum of its promises. So a start knows which replicas a hole has touched. Those count as lost disks, but pull from each other, add their loose entries,
and are *mended* once they are back at their former ends. A commit that is on no disk therefore still stalls its group, and is never passed over.

If the damage takes the last page of a log and [its mirror](last-page-of-three-logs.md), nothing can say whether a commit followed, and three such disks need the last resort. That now gives up only what no disk has.

## What it costs
50 to 100 bytes for each force, on a host with four replicas, and no fsync. The log's format is 6, so earlier daemons refuse it. `Rebuilding` has one more field.
A start that salvages reads all of its log before it listens.

## Tests
`rotten_bits_in_the_last_records_before_a_power_loss_lose_nothing`, `the_loss_of_another_file_on_each_host_loses_nothing`, `damaged_logs_are_pieced_together_through_any_number_of_crashes`,
`a_commit_that_is_rotten_on_every_disk_is_not_passed_over` and `logs_whose_ends_are_lost_wait_for_the_last_resort_which_keeps_all_before`.
The replicas' fuzzer has `nothing_forced_is_lost_in_silence_when_every_disk_is_damaged`. The first reproducer passes in all three forms, and also if it deletes the four files. `an_unknown_format_is_refused` now tries format 7.

## An independent check
Salvage holds when it is repeated nine times on the same disks (`logs_that_have_been_salvaged_before_are_pieced_together_again`), and by reading no replica votes with less than it had promised.
The check found that the last resort [dropped salvaged commits in silence](salvaged-commits-dropped-in-silence.md) and [gave up intact records](tail-beyond-a-hole-took-the-records.md),
and that [a disk could stay full](salvaged-replica-kept-its-disk-full.md). Those are fixed, as is [rot in the last frames](rot-in-the-last-frames.md).
