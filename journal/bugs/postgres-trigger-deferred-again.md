---
state: fixed
---
# A trigger that a deferred trigger put off again ran after other servers had let go

New.
Found by the independent check of [another fix](postgres-deferred-constraint-sees-a-mix.md).

## How it showed
A deferred trigger ran `SET CONSTRAINTS ALL DEFERRED` and wrote a row, whose own trigger then took a seat that a later writer had freed. Both transactions committed, and no serial order explained the two.

## The cause
[The last call](postgres-deferred-constraint-sees-a-mix.md) made the checks once, and took it that none was left. The second trigger ran in `PREPARE TRANSACTION`.

## The fix
Where a trigger of the user's may be deferred, the checks are repeated until a round writes nothing, and so can have left nothing.

## What it costs
One more round of five short statements in such a last call, if the first wrote or locked a row.

## Tests
`nor_is_a_trigger_that_a_deferred_trigger_defers`.

## An independent check
Its test passed again. By reading, a trigger leaves more to check only by writing, which the round's savepoint shows even from a block within it, and one that never stops is ended by the time for the votes.
