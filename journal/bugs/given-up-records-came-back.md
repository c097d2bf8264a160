---
state: fixed
---
# Records that the last resort had given up could pass for new ones

New.
Found by the independent check of [another fix](rot-in-fresh-promises.md).

## How it showed
In a test, an entry was rotten on all four disks, and the group was founded anew from a [salvaged](rot-after-the-last-save.md) replica. When that replica later lagged and took a ledger, it did not fetch the new records, but kept the old ones of those numbers.

## The cause
Its index had the records from beyond the hole, which were committed, but which its shorter log no longer named.

## The fix
A salvaged replica that founds its group anew forgets the records beyond its ledger, and so does each replay of that frame. No log is cleaned during a readback that has met a hole.

## Tests
`records_that_the_last_resort_gave_up_do_not_pass_for_those_that_take_their_names`.

## An independent check
By reading: it holds for a replica that is still marked as salvaged. One that was damaged while it was being rebuilt is not so marked, and that was not tried.
A second reading found that the last resort accepts such a replica, and that its index would then keep the records beyond its ledger. [A test confirmed that](last-resort-forgot-what-it-gave-up.md), and the fix was replaced.
