---
state: fixed
---
# A full disk could be cleaned without end

New.
Found in simulation.

## How it showed
A disk that was full of records of just over half a segment was cleaned about 220 times a second, for ever, with nothing to win. The simulator had once shown such a loop with tiny undecided entries.

## The cause
Whatever was not counted as live passed for garbage, and from a third of the live bytes on the cleaner never asked whether its passes helped.

## The fix
Once all of the log has been cleaned and is no shorter, the cleaner waits until an entry is applied, something else is live, or the log grows. [The frames of tiny entries](save-overruns-the-reserve.md) are now counted too.

## Tests
`a_disk_that_is_full_of_large_records_comes_to_rest` and `disks_that_are_full_of_tiny_entries_come_to_rest_and_go_on_with_their_majority`. Before those frames were counted, the second did not loop, but stayed full.

## An independent check
By reading only: a lap that won nothing begins again when a tail is applied, what is live changes or the log grows, so garbage that arises later is still cleaned.
