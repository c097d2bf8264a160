---
state: fixed
---
# Two guardians that stalled together could each hold up the same commit

New.
Found by a test of the project, once other fixes had changed which guardians rest in it.

## How it showed
With six replicas, two guardians paused 7 ms apart. One commit took 13.0 ms, where `commits_do_not_wait_for_guardians_that_stall_or_lose_a_third_of_their_time` allows three times the usual 3.9.

## The cause
By reading, the ward hedged for the first stall, and at once let a healthy guardian rest again beside the stalled one. The second stall then cost the same commit another hedge.

## The fix
For eight answers after a hedge only one guardian rests. With four replicas that is always so.

## What it costs
With six replicas or more, a few more packets after each hedge.

## Tests
That test, unchanged. Its slowest commit now takes 8.5 ms.

## An independent check
By reading, the change only chooses who rests, and not what counts as a majority. On real processes with six replicas, pairs of hosts were paused 175 times within 20 ms of each other, with five power losses that each wiped one disk.
None of 1,732 commits was lost or answered wrongly. Latency was not measured.
