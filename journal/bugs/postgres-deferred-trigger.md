---
state: fixed
---
# A deferred trigger was shown a mix, and its transaction committed

New.
Found by the independent check of [another fix](postgres-reads-show-a-mix.md).

## How it showed
A transaction read a row in one database, and left a deferred trigger in another. At the vote the first database let go, a writer changed both and committed, and the trigger then read the new value.

## The cause
The trigger took its locks at the vote. Two-phase locking allows none once another has been given up.

## The fix
After a locking statement that may have left such a trigger, the adapter runs the deferred triggers in a savepoint, for at most a second, undoes them, and locks the tables that they read.
They then run for good in [a last call](postgres-deferred-constraint-sees-a-mix.md), before any server lets go.

## What it costs
One more round trip for each different write of a transaction that is not plain. Deferred triggers run more often, and their tables are locked from the write on.
One that shows only at the end what it reads may often close a cycle in a busy database. A `LOCK` of that table beforehand prevents it.

## Tests
`a_deferred_trigger_is_shown_no_mix`. `an_abort_that_overtakes_prepare_leaves_nothing` is unchanged, and showed that the trial needs its limit.

## An independent check
By reading only: the trial, its undoing and the count of votes showed no way to a mix. A trial that runs out of its second locks nothing, which leaves the check at the vote.
