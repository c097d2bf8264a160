---
state: fixed
---
# Nearly all stories tested a patience that nobody runs

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
With the default patience of 1 s in place of the stage's 250 ms, twelve stories failed.

## The cause
The stage was pinned to the old default when that changed. Those twelve wait for a silent host to count as down, and allowed for 250 ms of that.

## The fix
The stage has the default, and `scripts/test` tells all stories a second time with 250 ms and their old limits. With the default the twelve allow the 750 ms more, and nothing else.
All of them then passed, so they had hidden no bug.

## Tests
All of `crates/core/tests/stories`.

## An independent check
By reading, each story that was changed waits longer by exactly the difference of the two patiences, and not at all with the short one. All 346 stories passed both ways.
