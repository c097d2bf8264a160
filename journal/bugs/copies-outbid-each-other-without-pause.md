---
state: fixed
---
# Copies of a host that met at the gate kept all disks of its groups busy

New.
Found by the simulator.

## How it showed
In seed 7003734 of the simulator, several copies of one host ran at once for 80 s. The other members did little but note their incarnations, and could not clean their logs.
One log grew to 11,000 segments, and its host was still closed 20 s after the last copy had gone.

## The cause
A replica that finds at the gate that it is outbid takes a higher incarnation at once. So does its rival, and every bid costs each member a force.

## The fix
From its third bid on, a run ignores such refusals for a random time that grows from 50 ms to 800 ms at most. That is safe, since they might as well have been lost.

## What it costs
When its rivals are gone, the copy that is left may take up to 1.2 s longer to pass the gate.

## Tests
`copies_of_a_host_that_meet_at_the_gate_do_not_keep_the_other_disks_busy`.
That storm also delayed every read of a readback by 234 ms, so its logs still grow long. The judge `Rest` now allows for the time that a disk takes to read them, after such storms only.

## An independent check
By reading only: a refusal that is put off changes nothing of the run's own seat, the pause has a bound, and knocks, pulls and censuses all repeat, so the refusal comes again. The judge's allowance [had no bound, and now has one](../changed-tests.md#the-simulators-excuses).
By reading only: a run that puts a bid off still drops the message, so it counts no answer that was meant for its rival.
