# Nothing keeps a knot from growing until its cycles outlast 3 s

H9. Open.

## How it showed
If 64,000 waits or more on several hosts are all in one knot, some of its cycles may be broken only after more than 3 s. On hosts that are short of processor time, that happens with fewer.

## The cause
Choosing victims takes [more than linear time](bug-large-knots.md). Each host bounds its own waits, and no host knows how many the others have until a sweep has gathered them.

## The fix
The choice was made about ten times quicker. No limit was tried. A sweep that finds too large a knot could have its hosts turn new waits away as `overload`, which would stop a knot that grows, but not one that closes
between two sweeps. A fixed share for each host would stop both, and in a fleet of 400 would leave a host only 160 waits. Hosts that share the work of one sweep are the other way.

## Tests
`so_is_one_of_twice_as_many`, which counts turns for 128,000 waits.
