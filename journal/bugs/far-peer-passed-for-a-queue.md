---
state: fixed
---
# A host without guardians took a far peer for a full network

New.
Found by the independent check of [another fix](slow-start-without-guardians.md).

## How it showed
In a story with one replica, a host called a near peer in one transaction of four, and otherwise one that was 80 ms away in a fleet of 64. With no fault and next to no load, it had a slow start within a second.

## The cause
It came with [the pings that such a host times](small-fleet-on-a-full-network.md). They went to whichever peer had just answered, and all were compared with one usual time, that of the nearest.

## The fix
Each ping goes both to that peer and to the one that answered the last ping first, and only the first answer is timed. A full network delays both.

## What it costs
With one replica, a busy host sends up to eight more pings a second.

## Tests
`a_host_without_guardians_does_not_take_a_far_peer_for_a_queue`, which also has a fleet of four with a peer 250 ms away.

## An independent check
The bug came back as soon as [the near peer missed a ping](silent-near-peer-passed-for-a-queue.md), which is fixed.
