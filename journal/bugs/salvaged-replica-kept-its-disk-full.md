---
state: fixed
---
# A salvaged replica could leave its disk full for ever

New.
Found by the independent check of [another fix](fetch-past-a-hole-fills-the-disk.md).

## How it showed
In a test, a host's other groups filled its disk while one [salvaged](rot-after-the-last-save.md) replica heard nothing. When it did hear, it never caught up, and the host refused all work.

## The cause
The cleaner stops at a hole until the replica is mended, and the pull that would mend it waits for the cleaner.

## The fix
Such a replica asks whether the holder has every record, up to its own former end. If so, the cleaner may pass the hole, as it does [for gaps](fetch-past-a-hole-fills-the-disk.md).

## Tests
`a_salvaged_replica_is_mended_although_its_hole_has_let_the_disk_fill_up`.

## An independent check
Its test fails without the fix. It holds with the hole in four places, on disks of four sizes, and through up to twelve restarts while it is mended (`so_it_is_wherever_its_hole_lies_and_however_often_it_restarts`). No record was missing afterwards.
