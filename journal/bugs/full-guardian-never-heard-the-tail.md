---
state: fixed
id: H3
---
# A guardian that had filled its disk during a checkpoint stayed full after that was complete

H3.
Found while H3, which an independent review had reported, was being fixed and checked.

## How it showed
In a test, a guardian had room for a server's data and a part of its next checkpoint. The other three completed that, but it refused all work from then on.

## The cause
The tail that would have freed its old records came after entries for which it had no room. A pull would have brought the tail without them, but waited for room too.

## The fix
A replica whose disk has been full for a second pulls the holder's ledger all the same, once a second. If that frees a segment of its records, it may use the half segment that the reserve has for entries.

## What it costs
A copy of the ledger each second, for each group with a segment of records on a disk that is full, while its ward sends entries.

## Tests
`a_guardian_whose_disk_is_too_small_for_a_checkpoint_catches_up_once_that_is_complete`.
