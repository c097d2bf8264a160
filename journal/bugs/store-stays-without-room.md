---
state: fixed
---
# A store that has filled a small disk can go on refusing writes after the load has ended

New.

## How it showed
15 MB of values are overwritten again and again for 15 s, on disks of 85 MB. From 3 s after that, a write of a few bytes was refused in all 13 tries, with "has no room in the log (its disk is too small)". Nothing was lost.
That happened in 3 of 9 runs of release builds at `c7aae107` and `c79bfbe1`, and in none of 8 runs of a debug build at `867efd1f`. A debug build at `95e4a5f3` had it in 2 of 8.

In a trial with 81 tries, `971cd09c` had it in 1 run of 8, and still refused the write after 40 s. `8d4a627a` had it in none of 8, but has no change that was meant to fix it.

## The cause
Redo had to leave room for one checkpoint. While one was under way, nothing kept room for the one after it.
In two traced runs the store was asked for a checkpoint at 3.5 MiB, and wrote 16.5 MiB of redo before that ended. The checkpoint kept that redo and its own 15 MiB, of the 46 MiB that the disk had for records.
The next one needed 15 MiB and had 14.5, so it was never asked for, and all redo was refused.

We had guessed that a refusal for the disk's sake failed to ask for a checkpoint. It did try to.

## The fix
During a checkpoint, redo is also refused unless two copies of the live data fit beside all redo since that checkpoint was asked for. The same holds within `limits.log_mib`.

## Tests
`redo_during_a_checkpoint_leaves_room_for_the_next_one`, and `sudo scripts/audit --seed 26 --only the_log_fills_its_disks`, several times.
