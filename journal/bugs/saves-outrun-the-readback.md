---
state: fixed
---
# With short segments, saves made garbage faster than a start could read it back

New.
Found by the simulator.

## How it showed
In seed 7015654 of the simulator, hosts with ledgers of 40 segments kept restarting for 90 s. One log grew to 1,400 segments, and was still being cleaned 20 s after the last fault.

## The cause
Saves were limited to 250 kB a second, whatever the size of a segment. But each segment costs a force and a label, and a read after a start.

## The fix
Saves also fill no more than four segments a second. That changes nothing for segments of 64 KiB or more.

## Tests
`saves_fill_only_a_few_segments_a_second`.
