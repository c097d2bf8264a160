---
state: fixed
---
# Two parallel SQL calls lost an update if the first had read it only within a write

Found by an independent check.

## How it showed
One call of a plan copied a balance with a subquery and then emptied that account. The other paid in between the two statements, and the payment was gone after the commit.

## The cause
A call counted as having read only what its statements returned. Two calls' writes were not ordered at all.

## The fix
A write with a subquery, a source table or a function counts as a read. Each statement also follows every parallel call whose rows it conflicts with, and a cycle of those is vetoed. `transact` and plans then make the calls one by one.

## What it costs
Parallel calls that each run several unkeyed statements on one table are vetoed more often, and cost a second try.

## Tests
`writes_that_show_nothing_may_not_interleave_as_no_order_of_their_calls_would`.
