---
state: open
kind: full disk
---
# A raised disk quota can go unnoticed, and a store at its largest size can be refused for good

Found by an independent reading of the manual and the journal, where it stood without a file.

## The cause
A log remembers how many files it had when it met a quota, and forgets that only once it has made more. Redo is refused well before that, so it may never try.
Both fixes went with [reserving space](../reserving-space.md), which was taken back.

## Tests
`a_store_grows_under_a_quota_that_was_met_and_then_raised` is expected to fail. A quota of 20 segments is raised to 1,000, and a minute later a load of 17 segments is still refused. It commits if the quota was never met.
A store that grew by one value at a time was not held back.

The store at its largest size does not show on today's code. On disks of each size from 10 to 40 segments, a store grew until it was refused, or to 150 values. Each of its checkpoints fitted, and it could still delete.
`a_store_that_has_grown_as_far_as_its_disks_allow_can_still_delete` keeps three of those sizes.
