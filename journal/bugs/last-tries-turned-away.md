---
state: fixed
id: H16
---
# An owner with no tries to spare was turned away from a busy lock after one short stall

H16.
Found by the independent reviews of `7223469`.

## How it showed
On a machine that was short of CPU, an owner that used `begin`, or was on its last try, could be aborted as `overload` at a busy lock although its queue would soon have moved. It took one
chain of waits on its host that had stood for 100 ms.

## The cause
Such a chain is the sign of lock thrashing, and for the next 200 ms all new work of that host queued behind nobody for a busy lock.

## The fix
One chain now means nothing to such an owner. Once a second blocker has given the sign, it waits in admission, where it holds nothing, until the signs end (`contention/thrashing.rs`). It then begins unmarked. Where [much of the work meets busy locks](two-chains-throttled-a-host.md) it does so as backlog, under a limit that starts at what is under way and does not grow for half a second.
It waits for a quarter of its timeout at most, and is marked only once the signs have gone on for 2 s, or it has waited that long itself.

Merely marking it later had been tried, and jammed the hot keys for good. So does holding it back without the limit, since all who waited then fall upon those keys at once.

## What it costs
Such owners wait up to 2 s to begin, and then for the backlog, even if they need no busy lock. From `sim-load --hosts 16 --rate 2400 --tail-ms 8 --seconds 8`, of about 19,000 transactions:

| | never committed, before | now | p99 in ms, before | now |
| --- | --- | --- | --- | --- |
| two retries, and a host pauses for 0.5 s; two seeds | 207, 446 | 3, 0 | 760, 1,152 | 2,381, 2,446 |
| no retries, and eight hosts pause for 0.3 s | 702 | 38, all victims of deadlocks | 646 | 2,073 |
| no retries, and a host pauses for 3 s | 2,117 | 940, of which 109 as `overload` | 1,127 | 3,528 |
| two retries, the pause of 0.5 s, and keys that are past their limit throughout | 1,164 | 189 | 9,828 | 12,491 |
| no retries, and keys that are far past it | 6,985 | 6,850 | 669 | 4,990 |

Over twelve seeds of the first row, p99 was back under 200 ms half a second sooner on average, and at worst in the third second after the pause's, against the fifth. After the pause of 3 s it took a second longer. With 16 retries little changed.

Keys that stay at their limit or past it still cost such owners an `overload`, in admission or at the lock. In `sim-load`, the trace of the audit's `healthy_contention` has 114 of them with round trips of 3 ms, against 398, and 1,147 with 5 ms, against 3,884.
On real processes that shared five cores with other work, earlier forms of this fix still failed that scenario in all six runs: with 4 `overload`s against 879 in the calmest pair, and with thousands on both sides in the two worst.

## Tests
`work_without_tries_to_spare_is_marked_only_when_thrashing_lasts`, `a_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield`, `work_without_tries_to_spare_waits_out_a_stall_and_then_begins_unmarked_and_few_at_a_time`,
`work_without_tries_to_spare_is_marked_and_no_longer_held_once_thrashing_has_lasted` and `an_owner_in_a_hurry_is_held_for_a_quarter_of_its_time_at_most_and_is_not_marked_for_that`.
`keys_that_stay_far_past_their_limit_keep_serving_owners_that_cannot_yield` guards against a backlog that feeds the thrashing. `hot_keys_recover_from_a_pause_even_if_no_owner_can_yield` passes unchanged.

Two stories demanded the bug itself, the mark on such an owner after one chain. `a_blocker_without_tries_to_spare_stays_and_marks_new_work_if_locks_thrash` now looks for the same sign on an owner that can yield, and
`a_blocker_with_tries_to_spare_marks_new_work_once_it_has_long_been_stuck` demands that only that owner is marked. The fourth test above demands the mark on the other, for both kinds of blocker.

## An independent check
Work that needs no lock was run beside a few stuck chains, and [was refused as overload](two-chains-throttled-a-host.md), which is fixed. By reading, the two changed stories had demanded what the expected failure forbids, and their replacements are as strict.
