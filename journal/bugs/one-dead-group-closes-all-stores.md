---
state: open
kind: stall
note: >
  At 400 hosts, 9% of power losses need an operator.
---
# After a power loss, one group without a majority keeps the stores of all busy hosts closed

Found by an independent check of the manual, and then played in a test.

## How it showed
A store's group loses power while another group has no majority. The store stayed closed until that one was back, although no transaction from there had ever called it.

## The cause
A store's newest commits may be on disk only at their birth hosts. Its log named every host that it had had news of, so it had to ask them all.

## What was tried
In f098d4e4 the record of the witnesses named up to 16 birth hosts that had called, and only those were asked. The first vote to each was forced. Its story passed, and an independent check lost nothing in 54 power losses.
It was undone, since three tests on real processes failed beside it. Two expect the wait. In `hosts_serve_after_the_same_copies_were_restored_twice`, a restored host stayed open although it had lost commits.
That was not traced. Perhaps the fences are what lets such a host meet a witness.

## Why no fix exists for groups that have called
In one history the silent group has committed a write to any key of the store, just before the power loss. In the other it has not. All disks in reach are the same in both, so a store that opened could lose that commit.
`coordinator_log = false` avoids the wait.

## Why it was called a bound
Forcing each vote in its own group would end this wait. In the simulator, with 24 hosts and round trips and fsyncs of 1 ms, that took p50 from 6.9 to 11.6 ms, and fsyncs from 4.0 to 9.4 a transaction.
That is too dear for a wait that loses nothing. [The guarantees](../../docs/guarantees.md#when-a-restart-waits) state it.

These are the odds for copysets of six, if hosts fail to boot independently:

| hosts | each stays down with | stores wait until an operator vouches | they wait even then |
| --- | --- | --- | --- |
| 12 | 1% | 0.3% | 0.004% |
| 400 | 1% | 9% | 0.13% |
| 400 | 2% | 31% | 1% |

## Why it is open
A fix exists, and only its cost is against it. It would deepen the jam on hot keys, so it waits for that to end.

## Tests
`after_a_power_loss_a_store_opens_without_a_dead_group` is expected to fail, and `after_a_power_loss_a_store_opens_whole_once_every_group_is_back` passes. The audit's `a_restart_waits_for_nobody` is expected to fail.
