---
state: fixed
---
# A cycle through a row's sharer was not seen while a writer that asked for the old value waited for the table

New.
Found by the audit.

## How it showed
In the audit a cycle stood for 3.7 s, until a host was killed. An unlocked `UPDATE .. FROM (SELECT .. FOR UPDATE) old` waited for its table, and a later reader shared its row and waited for that writer on another host.

## The cause
[Only a statement that is sure to want its row](postgres-sharer-behind-a-scan.md) waits for the sharers so early. This form never counted as sure, since the outer statement may not run the inner one.

## The fix
It counts if the inner condition is a key alone, both name one table, and the outer condition only joins them on that key. The shared row is then on both sides, so the inner statement must run.

## Tests
`so_it_is_if_the_writer_joins_the_row_to_its_old_value`. `nor_does_one_that_may_not_want_its_old_value` guards against a false victim, and shares its body with `a_writer_that_may_not_want_the_row_makes_no_victim_there`.

## An independent check
Five more writers that never want the row were tried: with two values for the key, a further condition inside or outside, `SKIP LOCKED`, and `LIMIT 0`. None made a victim.
