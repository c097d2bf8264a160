---
state: fixed
---
# With one replica, a lightly loaded wide fleet took its idle time for a full network

New.
Found by the independent check of [another fix](slow-start-after-a-longer-round-trip.md).

## How it showed
In `sim-load --hosts 64 --services 2 --rate 200 --hottest-rate 5 --replicas 1`, with no fault, p99 was 8.5 s, and owners heard `overload`. With two replicas it was 18 ms.

## The cause
A group of one has nobody to poll, and noted its poll as answered only when it next had work. That pause passed for a queue, and began [a slow start](storm-of-handshakes.md), which made the pauses longer.

## The fix
The polls of a group of one are not timed.

## Tests
`hosts_without_guardians_do_not_take_their_idle_time_for_a_queue`.

## An independent check
The pings that took the place of these polls [had a false sign of their own](far-peer-passed-for-a-queue.md), which is fixed.
