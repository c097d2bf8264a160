---
state: fixed
---
# The simulator's judge did not see fences that go through a relay

New.
Found by the simulator, in seed 310073081 with `--hosts 50` at `024af642`.

## How it showed
A call failed because its store still waited for a fence, and the judge found no cause for that.

## The cause
A fault had dropped all entries of one birth host's log until 0.1 s before that call began, so that group could not answer. The judge excuses such a wait, but it noted only fences that are sent directly.
In a fleet of over 48 hosts they go through relays, and very few seeds draw such a fleet.

## The fix
It notes a host's own fences also when they go to a relay. The excuse and its limits are those of smaller fleets.

## Tests
With this alone changed, the seed keeps its course and passes. The answer comes 0.34 s after the last dropped entry. Later changes give the seed another course, so no test shows it. This is a judge that was changed after a failure.
