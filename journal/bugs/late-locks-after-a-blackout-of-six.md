---
state: open
kind: hang
---
# After a power loss on an overloaded cluster, a retry can wait 5 s to begin

New.

## How it showed
Twelve hosts lose power under load, and one of each copyset stays down. The others open with no operator. But of 120 probes for the locks of a dead host's transactions, 91, 2, 4, 1 and 19 got them after more than 5 s, in five runs.
All of those had a crowded machine. On an idle one no lock was late, in five runs at `e8edf107`.

## The cause
In the best run the first commits came 3.2 s after the power loss. The comparison of logs spends 2 s of that waiting for the dead hosts. The late probe then waited 2.3 s more to begin.

Guardians now [answer for the dead hosts](../wide-starts.md), and the first commits come 1.2 s after the power loss. Still, 7, 0, 8 and 0 probes were late in four runs at a load average of 100 to 130.
We followed two of them. Their hosts were open after 1.4 s, and their retries then waited 5.3 and 5.6 s in the backlog to begin. Their reads took 20 and 50 ms.
That cluster committed 250 a second of the 600 that it was offered, before the fault too. So what is left is that fresh work passes the backlog under overload.

## What was tried
In the simulator, twelve hosts that are offered over twice their capacity had 1,093 of 1,587 such retries late. With those put ahead of all waiting first tries, 1,160 were, so that was not kept.
A power loss also aborts all that waited to begin, which is 5 s of the offered load. A fleet past its capacity cannot do that in 5 s, in any order.

With the one window the test still fails, for the same reason. It can pass only if a commit becomes so much cheaper that this fleet is no longer far past its capacity, or if waiting owners are given up.

## Tests
`what_a_power_loss_has_aborted_on_an_overloaded_fleet_begins_again_within_five_seconds` is expected to fail. On real processes, run
`scripts/audit --seed 21 --only blackout_leaves_one_of_six_down`
