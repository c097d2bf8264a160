---
state: open
kind: full disk
note: >
  It takes a server that has just attached, or never says its size. Large servers' writes are then refused until the disks have more room.
---
# A server that has not said its size can be asked for a checkpoint that does not fit

What is left of [an earlier bug](no-room-for-a-checkpoint.md).

## How it showed
A store's checkpoint is due, and is not asked for since it does not fit. The store restarts, and is asked at once. Its checkpoint stops two segments before the disks are full.
The hosts go on working, but no large server on those disks has room for redo. Nothing is lost.

An independent check found the opposite too. A store crashes just before the end of a booked checkpoint, on disks that others have filled. It is not asked again, since less than two segments are left, although the rest would fit.
Once it has said its size, all of that must be booked again.

## The cause
Only a checkpoint of known size is [booked](../reserving-space.md), and a server says its size in its replies. A checkpoint that is due at a start is asked for before the first of those.

## Why it stays for now
Waiting for that reply would be worse. A store that crashed during a checkpoint needs room only for the rest of it, and would never be asked if all of it had to fit.
The fix is a field in `Ready` that says how much a checkpoint would write now.

## Tests
`a_server_that_restarts_is_not_asked_for_a_checkpoint_that_does_not_fit` and `a_server_that_crashes_just_before_the_end_of_its_checkpoint_may_finish_it_on_full_disks` are expected to fail.
