---
state: open
kind: delay
note: >
  Its message tells the operator to start it again, which would displace the newer copy. No answer was wrong up to that stop.
---
# An old copy of a host may stop as overruled, and not as replaced

## How it shows
At `da299213`, `amalgam sim --seed 4785074604081250` ends with `Conduct: host 1 stopped: this host's log is not the one that its guardians have; start it again to take theirs`.
That seed is one of those in `plans_break_no_promise_under_faults`. Plans only change its timing.

Host 1 has been replaced twice, and its copies keep starting and pushing each other out. One old copy leads term 10 of epoch 1, and is paused.
It wakes, hears the roster of epoch 2, and sends nothing more for its own group. 25 ms later an old copy stops as `Overruled`. The simulator allows that only after a rollback or a reopening.

## What is known of the cause
It is not confirmed. No rollback was noted for that copy, and no replica was overruled by a copy. That leaves `Replicas::conform`, which voids the host's own replica if it has overrun the new roster, and then halts.
If that is so, two things are open. Should a copy that learns of its successor by a roster stop as replaced? And had it really committed entries beyond the handover?

A story for it is yet to be written, since any change of timing takes it from this seed.
