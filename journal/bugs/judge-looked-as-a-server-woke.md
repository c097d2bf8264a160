---
state: fixed
---
# The simulator called a server late at the instant at which it woke from a pause

New.
Found by the simulator.

## How it showed
At `4923c7d4`, seed 2201724366932 failed by `DecidedInTime`. A machine's processes were paused for 6 s while its daemon was down, and the daemon then started and was well. The judge looked at a server just as that pause ended.

## The cause
A paused server was not judged, but counted as awake from the very instant of its waking, before it had read anything.

## The fix
It is judged from the next instant on. Its time still counts from when it began to wait.

## Tests
With this line alone changed, that seed passes at `4923c7d4`. Later fixes have given the seed another course, so no test in the project shows it. This is a judge that was changed after a failure.
