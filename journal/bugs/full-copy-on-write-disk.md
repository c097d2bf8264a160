---
state: fixed
---
# A daemon exited when its log was on a full btrfs

New.

Found by an independent check on a small btrfs image.

## How it showed
Another file filled the file system. The daemon exited with "the disk failed: No space left on device", although the manual says that a full disk only refuses new work. Nothing was lost.

## The cause
The log writes its files in full beforehand, and assumed that overwriting them needs no space. A copy-on-write file system needs space for every write. So does any file that shares blocks with a snapshot or a reflink copy.

## The fix
Any disk work that fails for lack of space or quota goes back to the log, which sends it again every 200 ms (`log/retry.rs`). Meanwhile the host says that its disk is full, and acknowledges nothing.
A retry writes all of its bytes again before it syncs. So it does not trust a page that a failed fsync has left clean in the cache. A start that fails in this way waits and tries again (`daemon/src/disk/room.rs`).

Two other ways were considered, and not built:
- Turning copy-on-write off for the segments (`chattr +C`). That helps only btrfs, only new files, and only until the next snapshot. It also turns off the checksums by which a btrfs mirror repairs itself.
- Retrying in the daemon's disk threads. The core would see only a disk that hangs, so callers would not hear that it is full, and reads would wait behind a refused label.

## What it costs
Nothing while there is room. On such a disk the reserve is no protection: the log cannot clean until somebody frees space.

## Tests
`a_copy_on_write_disk_that_fills_stops_nothing_and_loses_nothing` fails writes half done and fails syncs, at random places, with crashes between.
`a_force_that_a_copy_on_write_disk_refuses_shows_as_a_shortage_until_it_is_durable`.
