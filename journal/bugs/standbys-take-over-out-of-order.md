---
state: fixed
---
# Standbys took over out of their order

Found by an independent check.

## How it showed
When the process died, about half of the services went to the second standby.

## The cause
Standbys poll out of step, and the order counted only if their claims overlapped.

## The fix
A standby waits two polls for each host before it that answers. Our first try also waited for dead hosts, which made a second failover miss its story's 300 ms.

## What it costs
200 ms for each earlier standby that runs but cannot take over.

## Tests
`the_first_standby_takes_over_from_a_dead_process_whichever_asks_first`.
