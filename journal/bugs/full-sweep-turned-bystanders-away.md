---
state: fixed
---
# A server that filled a sweep could have the callers of other servers aborted

New.
Found by the independent check of [another fix](knots-have-no-limit.md).

## How it showed
In memory, a server on each of six hosts invented 100,000 claims for its own caller. A transaction that had never called it, and waited at an honest server, was then aborted as `overload`.

## The cause
It came with [the limit on a sweep](knots-have-no-limit.md). A host with a ration turned away its newest waits, whoever had reported them. So a server with many old waits kept them, and the others paid.

## The fix
Each wait that is turned away is the newest of the server that then has the most. A server with less than an even share of its host's ration loses none.

## Tests
`servers_that_fill_a_sweep_have_no_waits_of_other_servers_turned_away`.

## An independent check
A user who split its waits among many servers still had a bystander aborted, which [is fixed](small-servers-turned-bystanders-away.md). Hosts that answered late [got past the rations](stragglers-overfilled-a-sweep.md), which is fixed too.
