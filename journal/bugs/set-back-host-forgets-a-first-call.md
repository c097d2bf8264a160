---
state: fixed
---
# A machine that was set back could forget a call that rested on no lock, and a handler was then shown a mix

New.
Found by the independent check of [another fix](set-back-host-forgets-an-orphan.md).

## How it showed
A machine was set back with its memory to just before a call that carried no voucher, and that call had led to locks on a host which the transaction had visited before. A handler that was still at work could then see a mix for about a second.

## The cause
[Only a call with a voucher was pledged](set-back-host-forgets-an-orphan.md). So the second history was not found out, and told the host that it still knew of that the abort was final.

## The fix
Every call and every return is pledged. So there is no rule for which ones are, and calls have one order again.
An era for each abort was the other way. It tripled the forces, [feeds back](../doomed-readers.md#what-it-costs) even without a jam, and would not cover a second history that commits.

## What it costs
One more force before a transaction's first calls to other hosts, and one for each late return. In `sim-load --hosts 16 --rate 2000 --seconds 4` forces for each transaction went from 8.9 to 9.9, fsyncs from 12.6 to 13.2, packets from 64 to 65, and p50 from 25.6 to 27.6 ms.
A host without a majority now calls no other host at all, where before it could make a call that it could never have committed.

## Tests
`a_birth_host_that_forgets_a_call_without_vouchers_leaves_no_orphan_to_be_shown_a_mix` passes unchanged. Three stories changed with the rule:
- `a_transaction_that_begins_after_a_set_back_is_not_taken_for_a_forgotten_one` needed the call of the second history to arrive, and demanded that its work be aborted. It now demands that the server hears nothing at all.
- `calls_that_wait_for_their_pledges_abort_nothing_on_a_host_that_makes_none` expects the same two calls, in the order in which they were made.
- `and_where_machines_may_be_set_back_the_call_the_return_prepare_and_the_vote_each_take_a_force` counts the new force.

## An independent check
By reading, calls keep their order, and an abort, a probe or an objection that overtakes a waiting call does no harm. The first of the changed stories had lost a path, which [has a story again](../changed-tests.md#pledges).
