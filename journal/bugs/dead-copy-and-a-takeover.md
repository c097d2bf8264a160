---
state: fixed
---
# A dead copy's knock and a takeover together left a healthy host down

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A second copy of a host started and died at the gate, and a guardian took over before the healthy copy had heard of that, say because it was paused. The healthy copy then exited with 3, and the packaged unit left the host down.

## The cause
It came with [the fix for two copies that took turns](two-copies-take-turns.md). A higher incarnation in a later term was taken for a successor that had led, but the term may be a guardian's.

## The fix
Only a copy that has passed the gate counts as a successor. Each replica keeps the ward's last such incarnation with its promises, and sends it with the incarnations. A successor passes before it raises the term, so whoever knows that term knows this too.

## What it costs
An optional field in promises and messages, which is left out except while a ward is at the gate.

## Tests
`a_dead_copy_and_a_takeover_leave_no_host_down_for_good`, and for the other side `an_old_copy_stays_down_although_its_successor_and_the_guardians_have_rebooted`.

## An independent check
By reading only, and nothing was found.
