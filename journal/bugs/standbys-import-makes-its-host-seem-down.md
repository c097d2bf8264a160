---
state: fixed
---
# On a slow link, a standby's copy of a large service made its healthy host count as down

Found by an independent check.

## How it showed
At 25 Mbit/s, a standby began to follow a store of 12 MiB. From 30 to 95 small transactions at another store of its host aborted as `failure`.

## The cause
The import kept 2 MiB on their way to each guardian, whatever the links carried, and answers to pings wait behind those.

## The fix
The import starts with 128 KiB, doubles that after each force that takes under 100 ms, and otherwise halves it. That left 2 to 43 aborts, since a force waits only for a majority, and the slowest guardian's link still filled.
So each force now goes to the lazy guardians too. The import then pings them all, and waits for those that are not down. With the pings alone, 76 transactions aborted.
In three runs on a crowded machine none of 3,505 got `failure`, and one got `overload`.

## What it costs
Four more forces, and a round trip for each. A standby follows no faster than its slowest guardian's link. One that is taking over does not wait, and [can still fill a link](full-network-makes-a-host-count-as-down.md).

## Tests
`a_standby_sends_its_guardians_little_at_a_time_while_its_forces_are_slow` and `a_standby_that_follows_waits_for_the_link_of_its_slowest_guardian`.
