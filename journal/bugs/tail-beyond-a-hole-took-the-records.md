---
state: fixed
---
# The last resort gave up all of a server's records, although they were intact

New.
Found by the independent check of [another fix](rot-after-the-last-save.md).

## How it showed
In a test, an entry was rotten on all four disks, and a server had moved its tail in a later one, as after a checkpoint. The last resort gave up that checkpoint, and also the older records, which every disk still had.

## The cause
The readback followed the tail beyond the hole and forgot those records. The [salvaged](rot-after-the-last-save.md) ledger ended before it, and still needed them.

## The fix
After a hole the readback follows only the tails in snapshots. The replica's own ledger then says which records are needed.

## Tests
`the_last_resort_keeps_the_records_that_only_a_tail_beyond_its_hole_had_dropped`.

## An independent check
By reading only: just the readback ignores tails, and what it finds is cut to the replica's own ledger afterwards. Nothing was found.
