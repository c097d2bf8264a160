---
state: fixed
---
# A run that resumed could outrank another copy of its host by chance, and lose that copy's commits

New.
Found by the simulator.

## How it showed
In seed 8002078 of the simulator, two copies of a host with three replicas kept pushing each other out. One committed with a single guardian.
The other restarted, found its marker, opened with the other guardian, and overwrote those commits.

## The cause
A run that resumes keeps its count, and adds up to 255 to its random bits. Both copies had taken the next count above the same incarnation, and their random bits were 76 apart.
So the step took the old copy above its successor. Nobody refused it, and it counted its own disk towards its majority.

## The fix
Every answer at the gate says which incarnation came before the present one. If that is later than the one from which the run resumed, the run starts over as a replacement, and hears everybody.
[A narrower case](unheard-resumption-steps-over-a-copy.md) was fixed later.

## Tests
`a_run_that_resumes_above_another_copy_does_not_take_its_disk_for_whole`.

## An independent check
Only by reading, together with the later rule about origins. Whichever of two copies with one count resumes above the other, a replica at which the other has knocked names it, and the run starts over. No gap was found.
Two copies of one marker share their origin, which is [the case of a cloned machine](cloned-machine-beside-a-bad-disk.md).
