---
state: fixed
---
# A large save could leave an idle log longer than the cleaner allows

New.
Found by the simulator.

## How it showed
In seed 1792 a host with nine replicas and segments of 2 KiB kept 40 KiB at rest, which is a segment more than the simulator allows.

## The cause
A save makes garbage and a pass calls for a save, so the cleaner rests after a save that found the log clean. That save could be larger than all the slack, and nothing won it back.

## The fix
If an idle log is too long after such a save, one more pass of two strides *trims* it. The save that follows is not trimmed, so the log still comes to rest.
Nor is a busy log trimmed, or one without room for another save. A first version did that, and kept a small disk full.
That left [two gaps, which were closed later](trim-was-skipped-or-too-short.md).

## What it costs
One more pass and one more save when a log goes idle, only where a save takes more than three segments.

## Tests
`the_last_save_does_not_leave_an_idle_log_too_long`. Without the trim its log rests with up to 67 segments.

## An independent check
Only by reading. A trim is an ordinary pass that ends before the save which called for it and before the first hole, and it cannot begin during a readback or another pass. Two cannot follow each other, so the log comes to rest. No way to lose a record was found.
