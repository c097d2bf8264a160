---
state: fixed
---
# One handler that could not be validated kept everybody from committing on its host

New.
Found by the independent check of [another fix](handler-sees-a-mix.md).

## How it showed
After a new era, no owner was handed a reply from a healthy host while an unrelated transaction with a call in hand there could not be validated, at worst until its deadline. It took an earlier host of that transaction that answered pings but could force nothing, as with a hung disk and a dead guardian, or one lost request while the transaction kept making other calls to the host.

## The cause
A host [clears an era](handler-sees-a-mix.md) only when all its handlers are validated. A validation gave up only on a host that was silent, and was repeated only while its branch stood still.

## The fix
A branch that keeps its host from clearing an era is watched however busy it is, and aborts as `failure` once the host has waited for it for 2 s, or for eight intervals between requests if answers are slow.
Answers of its other hosts earn it no more time. During a slow start it does not give up, since vouchers are then merely late.

An earlier version was undone because a test of recovery from a full network failed with it. That was the test's seed: of 200 seeds of its case with leases, 66 failed without this fix and 67 with it. The other three cases passed on 24 seeds either way.

## What it costs
Such a transaction aborts although its earlier host might have recovered. The others on the handler's host still wait for those 2 s, or until its slow start ends.

## Tests
`a_writer_does_not_wait_for_ever_on_a_handler_whose_earlier_host_has_a_hung_disk` and `nor_on_one_whose_transaction_keeps_making_other_calls`, unchanged.

## An independent check
Both stories fail without the fix. By reading, a later era cannot put off the limit, and a brief that goes unanswered meets it too. The transaction's own replies still wait for such a host until its deadline.
