---
state: fixed
---
# Word that one damaged record was needless let the cleaner erase the last copy of another

New.
Found by the independent check of [another fix](cleaner-erased-unmended-damage.md).

## How it showed
In a test, a guardian could not read two records. The ward had dropped the first, and the second had since rotted on the other three disks. The guardian cleaned both away, and when its disk read right again it was too late.

## The cause
The answer that a record is needless shows only that the ward had all records when it moved that tail. It says nothing of what the disks have now.

## The fix
That answer is gone. The cleaner stops at a hole until the replica lacks nothing. Only a disk that needs the room passes it sooner, and only when another replica says that it has every record of a ledger that is at least as late.

## What it costs
`Fetched` has another field in place of the old one.

## Tests
`word_that_one_damaged_record_is_needless_does_not_give_up_the_others`.

## An independent check
By reading only: the answer counts only from a replica of the same epoch that has caught up and read its log back.
