---
state: fixed
---
# Each closed connection looked at every plan of its host

Found by an independent check of [the fix for bursts](burst-of-events-freezes-a-daemon.md).

## How it showed
A host had 4,000 plans under way, which is about its default limit. Then 8,000 other connections closed, each of which had once sent a plan. The daemon was silent for 0.4 s, and used 0.8 s of processor time.
If those connections had sent ordinary transactions, it was 0.2 s and 0.6 s. That is one run of each, on a busy machine. The cost grows with `transactions_max`.

## The cause
The branches had an index, but the planner keeps a table of its own, and searched all of it for the plans of one owner.

## The fix
Plans are also listed by their owners.

## What it costs
Each plan has one entry more in an ordered set. That was not timed.

## Tests
`an_owner_that_leaves_its_plan_takes_few_steps_beside_the_plans_of_others`. The count of a host's steps now includes its looks at plans.
