---
state: fixed
---
# A round trip that grew for good kept a host of a wide fleet at a tenth of its load

New.
Found by the independent check of [another fix](storm-of-handshakes.md).

## How it showed
In a story with 64 hosts, one host's round trips grew from 10 ms to 80 or 100. It then committed 2 transactions a second of the 20 that were due, and was no better 50 s later.

## The cause
Polls that take 50 ms longer than usual begin [a slow start](storm-of-handshakes.md), and those that take 10 ms longer keep it low. The usual time grew by 1 ms a second at most, and less while few polls were made.

## The fix
Once every timed poll of a slow start has stood in a queue for 15 s, the present time becomes the usual one. Holding back has then cured nothing. The first quicker poll lowers it again.

## What it costs
Such a host still begins little for those 15 s. If a real jam outlasts them, only late peers and polls that get slower still hold the rate down. The reproducers with 48 and 240 real hosts were not run again after this change.

## Tests
`a_wide_fleet_gets_used_to_a_round_trip_that_has_grown_for_good`. Without the fix, 10 of its 100 transactions commit.

## An independent check
The story was varied so that the longer round trip came and went, in six rhythms. In each the host [stayed at a fraction of its load](slow-start-under-changing-round-trips.md). A host with one replica [had a slow start with no fault at all](slow-start-without-guardians.md).
