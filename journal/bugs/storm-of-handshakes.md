---
state: fixed
id: H1
---
# After a rush, a wide fleet kept its cores busy with handshakes and sweeps

H1.
Found by the independent reviews of `7223469`.

## How it showed
240 hosts on two cores made thousands of dials a second for a minute after all work had stopped. With a light load after the rush, decisions took up to 21 s.

## The cause
A dial lost its place after 250 ms, so ever more handshakes shared the cores, and each was thrown away after 2 s. Besides, every host began a sweep before any other's had reached it,
dialled all the others for it, and repeated each question by four detours: 280,000 letters a second. And two transactions for each host were still more than the cores could carry.

## The fix
- Each handshake that ends slowly halves a host's places for dials, from 16 down to 2. A handshake then keeps its place, and may take, up to eight times as long (`links/dials.rs`).
  Inquiries have twice the places instead of any number, and peers that timed out have half. Peers that never answer change nothing, so paused hosts cannot take the places away.
- During a lull a host gives up its sweep when a better one asks, and a sweep goes by an informant where it has no link. That leaves about 10,000 letters a second.
- With 64 hosts or more, polls that keep taking 50 ms longer than usual begin a [slow start](full-network.md).

## What it costs
On a host of such a fleet that is far behind, a sweep may begin up to 1.5 s later. Where the round trip itself grows by 50 ms or more, that host begins very little until the longer time has become usual, [after 15 s](slow-start-after-a-longer-round-trip.md).

## Tests
`while_handshakes_are_slow_few_begin_and_none_is_thrown_away`, `in_a_wide_fleet_that_is_far_behind_few_hosts_sweep` and `polls_that_keep_standing_in_long_queues_are_the_sign_in_a_wide_fleet`.
In one run of each first reproducer, with a test build, the dials ended in second 12, and the slowest decision took 3.5 s. The second still fails, since [three cycles were late](cycles-in-a-rush.md).

## An independent check
In memory, 64 hosts began no slow start over round trips with a p99 of 80 ms, or with slow disks. A round trip that grew for good [held a host down](slow-start-after-a-longer-round-trip.md), and the lull [could make a cycle beside cut links late](cycles-beside-cuts-in-a-lull.md).
The dials were checked only by reading, and no real fleet was run.
