---
state: fixed
---
# Beside a crowd of tiny knots, the members of an ordinary cycle were aborted as overload

New.
Found by the independent check of [another fix](knots-have-no-limit.md).

## How it showed
In memory, 20,000 transactions each waited four times for themselves. A sweep turned away members of a ring of eight beside them, which should have lost one victim as a deadlock.

## The cause
It came with [the limit on knots](knots-have-no-limit.md). That counted the waits of all knots, and took the excess from the largest, however small it was.

## The fix
A knot of up to 1,024 nodes, which is a ring of 340, neither counts nor loses anybody. Such knots take time in proportion to their number, which the limit on a sweep's claims bounds.

## What it costs
Five crowds of small knots, each of about 524,288 queues and claims, took a sweep 0.4 to 0.7 s of processor time in a test build. That comes on top of the time for large knots.

## Tests
`a_ring_beside_a_crowd_of_smaller_knots_loses_one_victim_and_nobody_as_overload`.

## An independent check
Knots just too large to be tiny still had [a cycle through a long queue turned away](crowd-of-knots-turned-a-queue-away.md), which is fixed.
