---
state: fixed
---
# An idle log was not trimmed if work had come just after its last trim

New.
Found by the simulator, in seed 2199333302684 with `--hosts 50` at `925782c7`.

## How it showed
A host with segments of 2 KiB kept 69,632 bytes at rest, where the simulator allows 68,621. Nothing was lost, and the next write would have let the cleaner go on.

## The cause
A [trim](last-save-left-a-long-log.md) calls for a save. That save was never trimmed, so that an idle log comes to rest. Here a blackout of other hosts came in the second between the two, and the log grew from 7 segments to 21.
The save that followed still counted as the trim's own.

## The fix
The cleaner notes how many entries were applied when a trim began. It leaves out the next trim only if no more have been. An idle log applies none, so it still comes to rest.

## Tests
`an_idle_log_is_trimmed_again_if_work_came_between_a_trim_and_its_save`. Its log rests with up to 65 segments without the fix, and 56 with it.
