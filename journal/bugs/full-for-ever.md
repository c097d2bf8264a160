---
state: fixed
id: H3
---
# A disk that filled once stayed full for ever, although most of it was garbage

H3.
Found by the independent reviews of `7223469`.

## How it showed
A store of 15 MB was overwritten on disks of 85 MB. They filled, and no host served again, not even after a restart.

## The cause
Cleaning must write before it frees anything, and nothing kept room for that. Checkpoints and the entries of guarded groups used up the spares, and the cleaner's frames then waited behind theirs.

## The fix
The log counts its room, in its spares and on the file system. Entries, pulls and fetches wait while that is down to what one pass needs, and a pass that meets this limit is cut short to one segment.
The cleaner used to leave a full disk alone unless a quarter of the log looked like garbage. It now sweeps the whole log once for two segments of it.

A disk that something else fills while more than the spares' worth of frames is waiting in memory can still be left without that reserve. It recovers when that room is given back.

## What it costs
A log of more than three segments keeps three or four spares in place of two.

## Tests
`a_log_wins_back_its_garbage_on_a_disk_that_is_too_small_for_it`. The first reproducer passes, with four small disks and with one.

## An independent check
The test fails without the reserve, and the first reproducer passes. With restarts or large ledgers [the reserve still ran out](reserve-ran-out.md), which is fixed, as is [a crash loop](crash-loop-on-a-full-disk.md). Under a concurrent load [redo left no room for the checkpoint](redo-filled-the-disk.md), and on disks of 15 segments, and rarely of 16, the test's ward [still stalls](no-room-for-a-checkpoint.md) with two checkpoints live.
