---
state: fixed
id: H3
---
# A server that was too large for a checkpoint filled the disks for everybody

H3.
Found while H3, which an independent review had reported, was being fixed and checked.

## How it showed
Once a server's data took more than about two fifths of its disk's room, its redo or its next checkpoint filled that disk, and its guardians' if they were as small. Those hosts then refused all work.

## The cause
[Room is kept for a checkpoint](redo-filled-the-disk.md) only where one can fit. For a larger server nothing was kept at all, and it was still asked for one.

## The fix
Its redo is refused as `overload` once it has seven eighths of the room, or a little later for small records, which may be deletes. A server is not asked for a checkpoint while what it says is live does not fit.
[Some cases are left](no-room-for-a-checkpoint.md).

## What it costs
Such a server can write nothing more until its disk is made larger, or enough is deleted in time.

## Tests
`a_server_that_is_too_large_for_a_checkpoint_does_not_fill_the_disks`.

## An independent check
The fuzzer of disks showed that the sums overflowed for a ledger that names an absurd size. They now saturate.
