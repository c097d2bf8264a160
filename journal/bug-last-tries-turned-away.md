# An owner with no tries to spare was turned away from a busy lock after one short stall

H16. Fixed.

## How it showed
On a machine that was short of CPU, an owner that used `begin`, or was on its last try, could be aborted as `overload` at a busy lock although its queue would soon have moved. It took one
chain of waits on its host that had stood for 100 ms.

## The cause
Such a chain is the sign of lock thrashing, and for the next 200 ms all new work of that host queued behind nobody for a busy lock.

## The fix
One chain now means nothing to such an owner. Once a second blocker has given the sign, it waits in admission, where it holds nothing, until the signs end (`contention/thrashing.rs`). It then begins unmarked, as backlog, under a limit that starts at what is under way.
It waits for a quarter of its timeout at most, and is marked only once the signs have gone on for 2 s.

Merely marking it later had been tried, and jammed the hot keys for good. So does holding it back without the limit, since all who waited then fall upon those keys at once.

## What it costs
Such owners wait up to 2 s to begin, and then for the backlog, even if they need no busy lock. From `sim-load --hosts 16 --rate 2400 --tail-ms 8 --seconds 8`, of about 19,000 transactions:

| | never committed, before | now | p99 in ms, before | now |
| --- | --- | --- | --- | --- |
| two retries, and a host pauses for 0.5 s; two seeds | 207, 446 | 3, 0 | 760, 1,152 | 2,076, 1,587 |
| no retries, and eight hosts pause for 0.3 s | 702 | 33, all victims of deadlocks | 646 | 1,516 |
| no retries, and a host pauses for 3 s | 2,117 | 934, none as `overload` | 1,127 | 1,864 |
| two retries, the pause of 0.5 s, and keys that are past their limit throughout | 1,164 | 853 | 9,828 | 13,527 |
| no retries, and keys that are far past it | 6,985 | 7,656 | 669 | 4,931 |

After each pause at keys within their limit, p99 was back to normal no later than before. With 16 retries the run was the same to the last figure.

Keys that stay past their limit still turn such owners away, and now lose more of them. The trace of the audit's `healthy_contention` shows both sides in `sim-load`. With round trips of 3 ms it had 398 `overload`s, and now has none, with a p99 of 2.2 s
against 0.3. With 5 ms, where its keys cannot serve the load, 3,013 of 8,000 never commit, against 2,068. On real processes that shared five cores with other work, that scenario still failed in all six runs: with 4 `overload`s against 879 in the calmest pair, and with thousands on both sides in the two worst.

## Tests
`work_without_tries_to_spare_is_marked_only_when_thrashing_lasts`, `a_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield`, `work_without_tries_to_spare_waits_out_a_stall_and_then_begins_unmarked_and_few_at_a_time`,
`work_without_tries_to_spare_is_marked_and_no_longer_held_once_thrashing_has_lasted` and `an_owner_in_a_hurry_is_held_for_a_quarter_of_its_time_at_most_and_is_not_marked_for_that`. `hot_keys_recover_from_a_pause_even_if_no_owner_can_yield` passes unchanged.

Two stories demanded the bug itself, the mark on such an owner after one chain. `a_blocker_without_tries_to_spare_stays_and_marks_new_work_if_locks_thrash` now looks for the same sign on an owner that can yield, and
`a_blocker_with_tries_to_spare_marks_new_work_once_it_has_long_been_stuck` demands that only that owner is marked. The fourth test above demands the mark on the other, for both kinds of blocker.
