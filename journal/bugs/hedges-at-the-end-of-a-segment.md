---
state: open
kind: delay
note: >
  That costs a few extra messages.
---
# One force in each segment of a log takes twice as long

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
One force in each segment of each replica takes twice as long, and its ward then hedges. That costs a few messages, and no answer.
With segments of 8 kB, 100 forces take 455 messages where a test allows 449.

## The cause
A seal must be durable before anything of the next segment is written, so those are two forces in turn. Since [each force ends in the ends](rot-in-the-last-frames.md), the replicas' segments no longer end at the same entry.

## The fix
Tried: leaving out the ends where they would begin a segment, which gave 452. And sealing a nearly full segment along with its last batch, which gave 444, but a later force in the test then still took twice the usual time.
That would also leave an idle log in a segment without a frame, whose [mirror](last-page-of-three-logs.md) shows nothing. Left to try: letting the two forces overlap, which needs another rule for what a header vouches for.

## Tests
`a_busy_ward_asks_only_a_majority_across_the_ends_of_segments_too` is expected to fail. It is the first form of `a_busy_ward_asks_only_a_majority_until_one_of_those_turns_slow`, with its workload and limit, and fifteen more seeds.
So is `forces_beside_a_slow_disk_take_the_usual_time_across_the_ends_of_segments`. The worst cases have 460 messages and 2 slow forces of 51. From 500 and 8 on, the tests fail outright.
