# A store that has filled a small disk can go on refusing writes after the load has ended

New. Open.

## How it showed
15 MB of values are overwritten again and again for 15 s, on disks of 85 MB. From 3 s after that, a write of a few bytes was refused in all 13 tries, with "has no room in the log (its disk is too small)". Nothing was lost.
That happened in 3 of 9 runs of release builds at `c7aae107` and `c79bfbe1`, and in none of 8 runs of a debug build at `867efd1f`. A debug build at `95e4a5f3` had it in 2 of 8.

In a trial with 81 tries, `971cd09c` had it in 1 run of 8, and still refused the write after 40 s. `8d4a627a` had it in none of 8, but has no change that was meant to fix it.

## The cause
It is not known. [Redo once filled the disk](redo-filled-the-disk.md) in the same scenario.

## Tests
`sudo scripts/audit --seed 26 --only the_log_fills_its_disks`, several times. A seed does not always give the same result.
