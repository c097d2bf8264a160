---
state: fixed
---
# Beside a crowd of other knots, everybody in a queue was aborted for one cycle through it

New.
Found by the independent check of [another fix](tiny-knots-turned-a-ring-away.md).

## How it showed
In memory, a cycle of two passed 1,000 bystanders in a queue. Beside 200 invented knots of 600 waits each, all 1,002 were turned away as `overload`, where one victim would have done.

## The cause
[Only tiny knots were spared](tiny-knots-turned-a-ring-away.md) by the limit, and the excess came from the largest. Those who wait ahead in a queue make a knot large, though not hard.

## The fix
Before a sweep turns anybody away, it undoes each knot of up to 32,768 nodes that needs only one victim, which takes linear time. Then it counts again.

## What it costs
Such a sweep builds its graph once more. A knot that needs several victims can still lose members for the sake of smaller ones, as the limit says.

## Tests
`a_cycle_through_a_long_queue_loses_one_victim_beside_a_crowd_of_knots_that_count`.

## An independent check
By reading, the victims of the thinning are confirmed like any other, and each look thins only once, so it ends. Its tests were run again and pass. Nothing else was tried.
