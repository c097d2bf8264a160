---
state: fixed
---
# Once a named service had begun empty, a removed host's old copy outranked the new one

Found by an independent check, on real processes.

## How it showed
A service left a host, which kept its copy and was removed. The newest copy was lost, and the operator let the service begin empty. `restore --service` from a later cut then gave the removed host's data. After a `rescue`, the next restart closed the service again.

## The cause
A claim asks no removed host, so the numbers of the copies began again at 1. Cuts still have that host's log, and take the highest number.

## The fix
A copy that begins empty skips 2^32 numbers for each change that the map had at the operator's consent, beyond the highest that is known to be outdated.

## What it costs
Nothing in speed. A restore starts the count of changes again, which at first let the numbers fall behind once more. So a restore and a rescue now carry the highest number into the new map, and each leap begins there.

## Tests
`a_service_that_has_begun_empty_outranks_the_copy_of_a_removed_host`, and the model in `crates/core/tests/lost_copies.rs`, which fails if the number is not carried.
