---
state: fixed
---
# The answer to an old poll used up a follower's cue for its entries, so that a rush broke almost no cycle

Found by the full test suite, half an hour after [the pager](../one-pager.md) had brought it in. It was never released.

## How it showed
`many_cycles_are_broken_in_time_during_a_rush_on_processors_six_times_as_fast` broke 1 cycle of 20 in time, where it had broken 12.

## The cause
A leader sends entries again when a follower that it has had to retry answers a poll. The pager let only a poll count that had left after the last such repair. But the answer to an older one still cleared the cue, so the next, current answer repaired nothing either.

## The fix
The cue lasts until a current answer comes. Each of the pager's three changes to the leader was taken out in turn, and only this one mattered.

| cycles broken in time, in three seeds | of 30 |
| --- | --- |
| before the pager | 17 |
| with it | 5 |
| every answer counts, which repeats appends on a slow link | 18 |
| **the cue lasts** | 20 |

## Tests
That test, unchanged.
