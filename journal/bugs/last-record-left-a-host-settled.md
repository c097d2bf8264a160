---
state: fixed
---
# A host that died just after its server's first record was not marked as unsettled

New.
Found by an independent check of the promises, on real processes.

## How it showed
A plain two-phase server forced its only record, the transaction committed, and its host was killed at once. `fleet remove --dead` then left the host settled in 3 tries of 12.
So that outcome could be forgotten after a day, while a database still had the transaction prepared.

## The cause
[The mark](postgres-stranded-commit-is-forgotten.md) went by the guardians' ledgers. The ward had not lived to tell them that its last entries were committed, so those were in no ledger yet.

## The fix
A replica also looks through the entries that it holds and has not applied.

## What it costs
A host may be marked for a record that was never committed. `fleet settle` ends that as ever.

## Tests
`a_host_that_dies_just_after_its_first_record_may_have_left_something_prepared`, which fails without the fix. In the first case the host was now marked in six tries of six.

## An independent check
On real processes. The first case marked the host in 14 tries of 14, with paced forces and with the coordinator log.
So did 14 removals of 14 with three, four and five replicas, also where the guardians had restarted or rebooted after the ward's death, or one was wiped. With two replicas, and with three of which one was wiped, the command refused and changed nothing.
By reading, the mark is decided before the shut-out, so it can miss a first record of a host that was called dead and still runs.
