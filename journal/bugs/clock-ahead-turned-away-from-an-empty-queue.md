---
state: fixed
---
# A transaction from a host whose clock was ahead was turned away from an empty queue

Found by the simulator, with seed 37383395344428.

## How it showed
A lock had holders, no waiter, and a [line](../lines.md) that was 0.15 s old. A newcomer was aborted as `overload`, and had to use a retry.

## The cause
Nobody who must wait passes one in line who is [15 s older](fresh-work-passed-a-line-for-ever.md). But an age is read from the birth host's clock. Beside a host whose clock was far behind, everybody in line seemed overdue at once.

## The fix
That rule keeps a newcomer out of an empty queue only if the line has stood for 15 s by the server's own clock.
To let every newcomer into an empty queue would give a steady crowd half of the turns again.
Where others wait in the queue, ages still decide, as they do for the order of the queue and the line.

## Tests
`a_clock_that_is_ahead_keeps_nobody_out_of_an_empty_queue`, and `a_store_that_fails_over_breaks_no_promise`.
