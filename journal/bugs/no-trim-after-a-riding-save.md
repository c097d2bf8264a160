# An idle log stayed too long if its last save shared the force of its last write

Fixed.

Found by the simulator's `Rest` judge, in seed 273.

## How it showed
An idle host kept 25 segments for about 6 of live data.

## The cause
A large save is followed by a trim only if the log is idle. A save that rode on a write left the trim to the next save. If that write was the last, no next save came.

## The fix
After such a save the cleaner trims once nothing has been written for a second.

## Tests
Seed 273 is among the standing seeds. There is no story yet.
