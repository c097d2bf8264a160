---
state: fixed
id: H9
---
# Cycles stood for 9 to 13 s among 20,000 upgrades or 64,000 waits

H9.
Found by the independent reviews of `7223469`.

## How it showed
With cores to spare, one sweep of such a knot took a daemon ten seconds.

## The cause
Each suspect needs a search for a cycle among those that are kept. That walked every wait and obstacle on its way, also those of the transactions that had been taken out.

## The fix
The sieve and the searches now walk an outline of the graph, which has the transactions and one obstacle in 16 (`crates/deadlock/src/outline.rs`), and they no longer see the edges to those that are out.
In a test build on a busy machine, choosing all victims of 64,000 waits went from 6.4 s to 0.7 s, or from 6.8 s to 1.5 s with two waits for each member. For 20,000 upgrades it went from 15 s to 0.9 s.

The Rust lock table also looked through all of a lock's holders for each request, check and release. It now keeps them sorted, and a newcomer to a queue no longer walks past all its upgrades.

It is still more than linear: 128,000 waits in one knot took 2.1 s.

## Tests
`a_knot_of_64_000_waits_is_undone_in_one_sweep_of_few_steps` and `a_crowd_of_upgrades_is_undone_in_one_sweep_of_few_steps`, which count turns. The changes to the lock table have no test of their own.

The two first reproducers need a release build and idle cores, and were run only in a test build, on three cores of a machine with two to four times as much work as cores.
The one with 20,000 upgrades took 3.6 to 5 s there until the lock table was mended too, and passed in its one run since. **The one with 64,000 waits did not pass there:** its longest cycle went from 22 s to
between 5 and 10 s. Knots [now have a limit](knots-have-no-limit.md).

## An independent check
With a test build, at the lowest priority on 32 cores with two to three times as much work, a knot of 20,000 waits on real processes had no cycle that stood for over 0.4 s. Of three knots of 64,000, one passed with 2.1 s, and the others took 4.8 and 9.2 s, with many aborts as `timeout`. So the guarantees claim only 20,000 until that has been measured on idle cores.
