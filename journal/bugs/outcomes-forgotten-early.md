---
state: fixed
id: W14
---
# Outcomes were forgotten early when a host came back with another clock

W14.
Found by the independent reviews of `7223469`.

## How it showed
A host whose clock had been an hour behind restarted with the right time, and called a commit of 104 s `forgotten`, with a retention of 800 s. Seed 770570681
failed in the same way, after a machine whose clock had stood still was replaced.

## The cause
A milestone's age was this run's clock less that of the run which wrote it. The simulator's judge excused any run in which a clock had been set.

## The fix
Each milestone records the running time that its host has added up, and the next run goes on from the last. Only that ages a milestone. The judge now
excuses nothing but a clock that jumps while a daemon of the birth group runs, which the real daemon's clock cannot do.

## What it costs
A milestone has one more field. Those of an earlier version age from the upgrade on. Time during which a host is down, or that no milestone has recorded,
no longer counts, so outcomes may be kept for longer, at a bit each.

## Tests
`a_clock_that_is_put_right_does_not_cut_the_retention_short`, and `a_host_that_restarts_more_often_than_the_retention_still_forgets` for the other side.
The seed is among those that once failed, though other changes have altered its course.

The first fix went back to the last logged running time whenever the host opened, also after it had only been deposed. Milestones that were still on their way then made the next run jump ahead. Seeds 5003017,
6021898 and 7203816 failed so; the first was traced. Running time now never goes back within a run, and `a_host_that_was_deposed_does_not_cut_the_retention_short` fails without that.

## An independent check
Forty random stories of 14 rounds mixed restarts, cuts with takeovers, and restarts with the clock an hour ahead, and no outcome was forgotten early. With only the first fix they fail, as does the test of the deposed host.
