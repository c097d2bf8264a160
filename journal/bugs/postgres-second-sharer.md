---
state: fixed
id: H10
---
# A cycle through a row's second sharer was not seen

H10.
Found by the independent reviews of `7223469`.

## How it showed
Two transactions shared a row, and a third wanted it. The cycle went through the second, and stood for as long as the first stayed.

## The cause
PostgreSQL waits for the sharers one after the other, and `pg_blocking_pids` names only the one in hand.

## The fix
The adapter notes the rows that keyed statements share and want, and adds the other sharers to such a wait. The audit then found the same cycle with an unlocked
`UPDATE .. FROM (SELECT .. FOR UPDATE)`, so unlocked statements that lock a row by its key are noted too. [Rows that no key names](postgres-sharer-without-a-key.md) are still open.

## What it costs
One more round trip for such an unlocked statement.

## Tests
`a_cycle_through_the_second_sharer_of_a_row_is_broken`, the first reproducer, and `so_is_one_among_unlocked_statements_that_lock_a_row_by_its_key`.

## An independent check
By reading, a sharer that had let go at its read-only vote still counted as a blocker until PostgreSQL's answer came. Its rows are now struck out first. No test shows that moment.
