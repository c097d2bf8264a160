---
state: open
kind: delay
---
# A host with a slow link holds its owners back if no other host calls it

Found in the simulator. Nothing was lost.

## How it shows
One host of eight had round trips of up to 200 ms, and was deposed just after a load of 4 s had ended. Four of its retries had not committed 4 s later.

## The cause
It knows [that the delay is its own](../slow-links.md) only from the calls of others, and forgets that after a delay of over 500 ms. With no further calls it takes its link for a full network.

## Tests
`a_host_with_a_slow_link_serves_its_owners_after_a_stall_although_nobody_calls_it_any_more`, which is expected to fail.
So is `it_serves_their_retries_after_the_load_has_ended_too`, which has the workload that found it in a fleet. About half of its seeds show the bug, and a change in the order of messages made the first one pass. So it now demands the promise of eight seeds, the first included.
