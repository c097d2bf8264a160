# Follow-up traffic

## The problem
When answers were late, every waiting transaction questioned its peers on timers of its own. In a wide fleet those questions shared no packets.

## What changed
`core/src/peers` sends each awaited peer one batched check at a time. With 200 simulated hosts on four cores, just past their peak,
pings and pongs fell from 4.1 to 1.7 for each transaction. Beside 20,000 waits on 400 hosts they fell from 37 to 22.
