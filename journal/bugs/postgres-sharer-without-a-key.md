---
state: fixed
id: H10
---
# A cycle through a row's second sharer is not seen if no key names the row

H10.
Found while H10, which an independent review had reported, was being fixed and checked.

## How it showed
Several transactions share a row of PostgreSQL, and they or its writer do not name it by the same unique key, as with a foreign key or an `UPDATE` that scans. A cycle through any but the
first sharer then stands until the earlier ones have ended, or until a deadline.

## The cause
PostgreSQL waits for the sharers one after the other, and names only the one in hand. The adapter [knows the others](postgres-second-sharer.md) only from statements that name the row, as [upserts and writes with triggers](postgres-upsert-names-no-row.md) now do too.

## The fix
A session that locks a row which it has already needs no new transaction id. So once a writer has waited 500 ms for a row, each idle transaction tries that row in a savepoint, in the weakest mode that would stop the writer. That finds foreign keys, and blocks that catch errors, and cancels nothing. The row and the mode come from the writer's lock of type `tuple`, or from its key.

If the first sharer has only read rows by their keys, whoever shares all of those counts at once. [Two cases are left](postgres-sharer-of-an-unknown-row.md).

It costs one round trip for each idle transaction that may have the row, for each wait of over 500 ms. That was not timed under load.

## What was tried before
A search was built (939ca9a2, 13b8ca06, eff6d75a), and undone. It read the row's list of lockers by `xmax` and `pg_get_multixact_members`. That list has the ids of savepoints, so each part looked at `pg_locks` as it released one.
A waiter that shares its row has no lock that names it, so after 250 ms it was cancelled for the error's sake, and run again. Unlocked statements needed savepoints for that.

It broke the cycles of the first three tests below. But it [made false victims](postgres-reader-waits-as-a-writer.md) and [vetoed writers](postgres-cursor-looked-for-too-late.md) at first, and two kinds of sharer stayed hidden:
- One that took the row in a `BEGIN .. EXCEPTION` block, whose savepoint is over before the adapter can look. No function gives an id's parent.
- One that has the row by a foreign key, behind a stronger lock, if the writer shares the row too. Nothing shows which mode that writer wants.

And it burdened every crowd at a busy row, which is far more common than such a cycle. Its first form timed out 1,786 transactions in the audit's `postgres_stalls_at_busy_rows`. With its last, on two cores of a busy machine and in a debug build,
a cycle stood for over 3 s in 5 runs of 8, and there were 246 to 643 commits. With the search taken out or switched off, seven runs between those had 2 such cycles, and 381 to 516 commits. That is within the noise, so which part costs most is not known.

**The undoing does not make that scenario pass on two busy cores.** The adapter of bc0829a9 passed there once in five runs beside this daemon, with 255 to 543 commits. Beside its own daemon it passed once in two, with 719 and 736, so a part of the loss may lie outside the adapter.

A second search cost nothing until a statement had waited for a second, and cancelled nothing. It took the row's address from the waiter's lock of type `tuple`, read that row's keys, and so found those who had read it by a key.
It broke such cycles in 1.1 s, and made no victim in the tests. It was not kept. In eight alternating pairs of that scenario, in debug builds on two and four cores of a very busy machine, there were 3,024 commits with it and 3,453 without, and two runs of each passed.
Runs differed by far more than that, but it was not shown to be harmless. It is worth measuring on a quiet machine.

It would have passed none of the tests below. A search that costs nothing beforehand cannot: a savepoint's id must be noted before its release, and an unlocked waiter can be run again only from a savepoint.
To take the whole table instead makes cycles with those who have only other rows.

## Tests
`a_cycle_through_any_kind_of_sharer_and_writer_is_broken`, `a_cycle_through_a_foreign_key_behind_a_reader_is_broken` and three more beside them.
`but_a_sharer_that_is_not_in_the_way_makes_no_victim` and `a_waiter_that_cannot_share_its_row_is_not_cancelled` guard against false victims.
