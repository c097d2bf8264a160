---
state: fixed
---
# `rescue` called a log whole although its group had gone on without those disks

Found by an independent reading.

## The cause
Half of a group's disks have every commit, and would show a move. But they hold the same bytes whether or not the other half has reopened the log without them.

## The fix
`reopen` and `refound` need most of the fleet, by a margin of two. So `rescue` says that a log has every commit only if all its replicas are there, or the missing hosts were too few for that. Otherwise it says that the log may lack commits, and why.

## What it costs
With few disks of a large fleet, it doubts logs that are whole.

## Tests
`a_rescue_doubts_the_disks_of_hosts_that_have_since_lost_their_seats`.
