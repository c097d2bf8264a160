# A deadlock between two scanners stands until a third scanner ends

New. Open.

## How it showed
One transaction scans a range and takes 5 s. Two others scan it later, and then both write in it. With no fault and no other load, all four such cycles stood for over 3 s.
The same steps on a single key lose a victim in time. Two runs with random transfers had met late cycles through scans before, but on a machine so crowded that they could have been put down to that.

## The cause
A writer waits for one scanner at a time, since `Ranges::obstacle` returns only the first. So the detector sees both writers wait for the slow transaction, and not for each other.

## Tests
`scripts/audit --only 'cycles_behind_*'`
