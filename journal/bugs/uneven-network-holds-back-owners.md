# An uneven network holds owners back

Found in the simulator. Fixed.

## How it showed
Eight hosts got 2,400 transactions a second, over a network whose round trips take 16 ms, with a tail of 60. All committed, but the 99th percentile of the waits to begin was 0.6 to 2.7 s.

## The cause
Admission took any slow call for a lack of processors, which [was fixed first](slow-service-holds-back-all-owners.md). The slow start also took two slow round trips in a row for a queue, and then paced begins for seconds.
Whether that happened was chance, so one seed passed or failed with unrelated changes. We did not bisect it.

## The fix
No round trip gets past a queue. So one that is within 10 ms of the quickest ends the pacing, unless there has been a jam or loss of late.

## Tests
`a_slow_and_uneven_network_holds_nobody_back`, now with five seeds.
