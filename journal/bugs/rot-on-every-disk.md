---
state: fixed
id: L5
---
# One rotten bit on each of four hosts lost all their data

L5.
Found by the independent reviews of `7223469`.

## How it showed
Each host had one bit flipped, each in another record. After a power loss all four gave up their whole logs, and no group opened again, although every record was intact on three disks.

## The cause
Any bad frame gave up the log, since a replay cannot know what such a frame did to the ledgers and promises.

## The fix
A start needs those only from the last place where they were all written. The cleaner now makes such a *save* a second after any write, and a label names it. A start that meets damage begins there.
The readback then steps over each hole, and the records that it does not find are gaps, which the backfill fills from any replica.

A hole may have held an entry's replacement, or the end of a void replica. So of the entries that were not applied before a hole, only those records count that the ledger names with the same term.
And a replica notes where in the log it began, so that nothing from before that counts.

Damage in the last save or after it [was dealt with later](rot-after-the-last-save.md).

## What it costs
A host with guardians writes its ledgers and promises again each second while it works, at no more than 250 kB a second. That shares a commit's fsync, except once when the host falls idle.

## Tests
`rotten_bits_in_different_records_on_all_four_hosts_lose_nothing`, `lost_headers_labels_and_sectors_on_all_four_hosts_lose_nothing` and `a_record_that_is_rotten_on_every_disk_keeps_its_ward_closed_and_no_other`. The first reproducer passes in all three forms.

Three tests demanded that old damage stop the daemon and lose the log. They now demand that it is found, and that all data is there without either: `a_readback_finds_all_damage_that_a_start_skips_and_shows_every_other_frame`,
`damage_in_an_old_segment_costs_only_the_records_that_it_hits` and `damage_before_the_restart_point_is_repaired_without_a_stop`. The replicas' fuzzer must reach a hole where it had to reach such a stop.

## An independent check
The tests fail without the start from the last save, and the first reproducer passes in all three forms. The check found that holes [took intact records](hole-took-intact-records.md), [revived a dropped entry](hole-revived-a-dropped-entry.md) and [were cleaned away](cleaner-erased-unmended-damage.md), all of which is fixed. By reading, the three changed tests are as strict.
