---
state: fixed
---
# A server's force waited for room that only its own checkpoint could free

New.
Found by the independent check of [another fix](checkpoint-stalled-its-hosts.md).

## How it showed
In a test, a server kept a diary outside transactions, and the disks became nearly full. It was asked for a checkpoint of a few records, which would have freed the diary, but none of its forces was answered again.

## The cause
[The wait for room](checkpoint-stalled-its-hosts.md) spares a small checkpoint, but took all that a server had written outside transactions for its checkpoint.

## The fix
Once a server has been asked for a checkpoint, only what it writes from then on counts. One whose force would wait is asked for one first, if its last was small.

## What it costs
A large checkpoint that nobody had asked for may take one more segment before it stops.

## Tests
`a_diary_that_has_run_out_of_room_may_write_the_checkpoint_that_frees_it`.
