---
state: fixed
id: L5
---
# One rotten bit near the end of each of three logs put their data out of reach

L5.
Found while L5, which an independent review had reported, was being fixed and checked.

## How it showed
If each of three disks had a bad bit in about the last 500 bytes of its log, all their groups waited for the last resort, although every frame was intact somewhere.

## The cause
The frames that say where the replicas' logs end came only so often. Nothing told what damage after the last one had taken, or that it had hit only that frame.

## The fix
Each force now ends in such a frame. Nothing rests on it, so no label or marker says that the last one is durable, and damage to it alone is a torn tail.
To keep them short, only the first in each page names all replicas. The whole last page has [a mirror](last-page-of-three-logs.md).

## What it costs
About 50 bytes for each force, or 100 if four replicas write. `Ends` has one more field.

## Tests
`a_rotten_bit_in_any_of_the_last_frames_of_three_logs_loses_nothing`.

Two stories held only for one layout of the logs. `a_busy_ward_asks_only_a_majority_until_one_of_those_turns_slow` needed the tiny segments of all hosts to end at the same entry, since each end makes the ward hedge.
It now has segments that it does not fill, and allows 415 messages in place of 449. `a_spell_of_slow_disks_does_not_teach_a_ward_to_wait_for_a_lost_guardian` measured while a force of 400 ms might still be under way, and now lets that end.

## An independent check
By reading only: holes before, in and after the frame that names all replicas, replicas that are dropped or made in a hole, and labels beside a last frame of ends. No way was found to make a start trust a log that is too short.
[The two changed stories](../changed-tests.md) have their verdicts: the first no longer bounds the hedges at the end of a segment.
