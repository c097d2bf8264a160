---
state: open
kind: hang
---
# Busy PostgreSQL rows can thrash on hosts that are short of CPU, so that few transactions commit and deadlocks are broken late

Fixed but for hosts that are short of CPU.
Found by the audit.

## How it showed
In one run of the audit, sixty transfers a second on 30 rows fell to about two commits a second after a slow moment, and stayed there, although no host had failed. Pausing the services for 1.5 s under that load does it at will.

## The cause
[The rules against thrashing](../../docs/architecture.md#under-load) lived in the SDK's lock table, which a row passed only if its service named it. So nobody was turned away from a row's queue, no row counted as busy, and
for owners without tries to spare no host ever saw thrashing. Each victim also costs a backend, which makes cycles in PostgreSQL slower to clear than a store's.

## The fix
A statement that finds its row by a key now counts as a request for that row, and the same rule decides whether it may join the queue (`Waits::arrive`). Its wait is reported under the row's name, and as busy if the row
has lately changed hands. Whoever has the row by its key, or has locked its table, is never refused.

The wait itself stays in PostgreSQL. In the SDK's table it would have been hidden from PostgreSQL's own detector, which alone sees sessions that bypass the adapter. Tables, and rows that no key names, still refuse nobody.

## What it costs
A row's long queue now refuses work as `overload`, as a store's does. These are alternating runs of that load on three busy cores. The rate is that of the last five seconds of the load, of about 55 a second that could commit.

| pause | seed | commits a second, before | after | deadlocks, before | after |
| --- | --- | --- | --- | --- | --- |
| 0.6 s | 4 | 3 | 52 | 1,169 | 101 |
| 0.6 s | 1 | 51 | 51 | 154 | 70 |
| 0.6 s | 2 | 52 | 52 | 69 | 65 |
| 1.5 s | 4 | 6 | 55 | 1,072 | 177 |
| 1.5 s | 5 | 2 | 51 | 1,164 | 148 |

At 100 transfers a second those cores committed little even before the pause, and with the fix about five a second after it. That was not run without the fix.

## Tests
`tries_that_can_yield_are_turned_away_from_a_long_queue_for_a_row` was the expected failure, and passes unchanged. `a_servers_own_lock_that_changes_hands_is_busy_and_takes_no_new_work_in_thrashing` is for other owners, and
`one_that_already_shares_that_row_is_not_turned_away` for upgrades.

## An independent check
A transaction that had [locked the whole table](postgres-table-holder-is-turned-away.md) was turned away from the queue that waited for it. That is fixed. The figures were not measured again.

## On hosts that are short of CPU
The audit's `postgres_stalls_at_busy_rows` still fails there. In 8 s of one run, backends that had ended accounted for 19 s of CPU, and over 300 were alive. The commonest running queries were a new connection's checks, and the search for sharers. So three things changed:

- A victim's statement is cancelled, and its connection kept. Code that catches that keeps its locks for 1 s more. The test is `a_waiter_that_aborts_frees_its_rows_and_costs_no_backend`.
- The pool makes one connection at a time, and the next may find one idle.
- The search for sharers takes about a fifth of the time at most. It had held up every report to the detector.

These pairs ran side by side, in debug builds, on 32 cores at a load average of 50 to 70:

| seed | change | commits, before and after | timeouts | deadlocks broken |
| --- | --- | --- | --- | --- |
| 21 | only the first, with 200 ms for the cancel | 328, 319 | 402, 414 | 284, 245 |
| 21 | all three | 272, 296 | 501, 222 | 215, 571 |
| 22 | all three | 196, 210 | 486, 301 | 272, 534 |
| 21 | all three, on 8 cores each at a load of 115 | 237, 277 | 565, 227 | 247, 519 |
| 22 | the same | 276, 263 | 415, 213 | 263, 598 |

So more cycles end before their deadlines, but **that does not end the thrashing:** in no run did any work after the stall commit in time. Left to try: count readers in a row's queue, and have its waits make birth hosts hold work back, as a store's do.

Since then the search asks only those who may have the row: their keys or tables meet the waiter's, or they have written and a foreign key's lock would stop it. With eight idle transactions, it asks two in place of eight. The test is `the_search_for_a_rows_sharers_asks_nobody_whose_keys_name_other_rows`. The audit's scenario was not run again.

Readers behind one writer could take every connection, and none was turned away. Now a reader counts in a row's queue while another transaction has that row exclusively. The test is `readers_that_can_yield_are_turned_away_from_a_long_queue_for_a_row`, which was the expected failure.

The audit's scenario then passed with seeds 21 and 22, in a debug build on four cores of a busy machine. But it has passed on quiet cores before, and a queue of statements that name no key still refuses nobody. So this stays open, and `unkeyed_writers_that_can_yield_are_turned_away_from_a_long_queue` is expected to fail.
