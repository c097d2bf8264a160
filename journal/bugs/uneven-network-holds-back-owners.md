---
state: fixed
---
# An uneven network held owners back

Found in the simulator.

## How it showed
Eight hosts get 2,400 transactions a second, over a network whose round trips take 16 ms, with a tail of 60. All of them commit. But with four seeds, 3 to 28% of the begins were delayed, and their 99th percentile was 0.6 to 2.7 s.

## The cause
Admission [took any slow call for a lack of processors](slow-service-holds-back-all-owners.md). And the slow start took two slow round trips in a row for a queue, and then needed seconds to speed up.

## The fix
No round trip gets past a queue. So one that is within 10 ms of the quickest ends the pacing, unless there has lately been a jam or loss. After a jam [that made things worse](retries-of-hot-keys-kept-a-jam-up.md).

## Tests
`a_slow_and_uneven_network_holds_nobody_back`, now with four seeds.
