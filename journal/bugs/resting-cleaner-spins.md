---
state: fixed
---
# A cleaner that had come to rest could spin

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a test with small disks, a host asked for its next turn at once, again and again. It came with the [saves](rot-on-every-disk.md).

## The cause
A shortage began a pass on a log that was at rest, and ended before that pass had written anything. The pass was then due, but the cleaner rested.

## The fix
A pass that has begun always goes on.

## Tests
`a_log_wins_back_its_garbage_on_a_disk_that_is_too_small_for_it` showed it, with disks of 18 segments.

## An independent check
By reading, every pass that is due is run. The tests with full disks and restarts, which fail if time stands still, showed no spin with 100 seeds in place of 10.
