---
state: fixed
---
# The simulator owed no time to anybody while any host had a fault

New.
Found by the independent reviews of `7223469`.

## How it showed
It hid failures. Nothing was timed during a storm, and afterwards the 5 s and the 3 s began again at each fault anywhere. So no seed could show that
steady faults on other hosts hold up a decision, or keep a cycle standing.

## The cause
The judges knew one time only: when the last fault had struck. And a storm seldom leaves a majority alone for five seconds.

## The fix
`sim/health.rs` notes when each host, link and group was last in trouble, and judges ten times a second in every season. A waiter is owed its end 5 s after
it and some one majority of the birth group have been well and linked, even if the birth host keeps failing. A cycle is owed its end 3 s after its servers, and its members'
hosts and the links between those. The earlier judges stay, since they also count the time at a gate.

A new last season, the *harassment*, keeps striking for 6.5 s beside a majority that it spares. It closes a cycle there, and mostly strikes the birth host for good while its locks are abroad.
It comes after all others, so each seed takes its old course until then.

A message that noise loses or delays counts as trouble on its link. So loss on a transaction's own links still excuses it, until that ends.

## What it costs
The new season adds about a fifth to the transactions of a range of seeds.

## Tests
The planted bugs `stranger-delays-takeover` and `stranger-stops-detector`. Few seeds catch them: about one in 2,000, and one in 200.

## An independent check
By reading, the earlier judges of time still run with their old limits, and the new ones raised no false alarm in 33,000 fresh seeds. Nothing demanded that held redo is released after a harassment; now it is. No audit follows that season, so only later reads show that its commits last.
